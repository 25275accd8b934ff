# Other implementations as peers, and LND's cluster as a rival

## The problem

[The trial by hand](real-software.md) found faults that the lab could not, but nobody could repeat it, and it
had neither LND nor a takeover with a floating address. [Resuming sessions](session-resumption.md) skips
`channel_reestablish`, and had met only LDK. So we wrote `lab/interop`. [Its page](../docs/interop.md) has the
results.

| Program | From |
|---|---|
| Bitcoin Knots 29.4.3 | Debian unstable. Core is in no registry that we reach, and we could not get its source |
| LND 0.21.2, Core Lightning 26.06.6, etcd 3.6.14 | Source, at their tags |
| Eclair 0.13.0 | Source. 0.14.1 demands Core 31, and a library of 0.13.1 was not to be had |
| ldk-node 0.7.1 | Its crate, behind a small program of ours |

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Extend the Rust testbed, or a script | A script that uses only the command line | The testbed owns its chain and peers, and audits by their insides |
| A fee spike by a proxy, or for real | 240 transactions over 30 blocks, then a 5 MB mempool filled | A proxy would tell every program the same story. The real one took seconds |
| A revoked commitment | A copy of the peer's folder, started out of our reach | Only Core Lightning has a call that gives one out |
| HTLCs that wait at Eclair | An ldk-node behind it | It has no hold invoice |
| The newcomer's chain | A real bitcoind in the install guide | The simulated one would need a wallet, mining calls and all that other nodes ask for |

## Faults in Picket

| Seen | Cause | Now |
|---|---|---|
| Core Lightning: "feerate_per_kw 5076 below minimum 6250" | We cap a commitment at 10 sat/vB or the mempool's floor. At opening only, it wants half its lowest estimate | The first commitment has half our estimate, within our bound and a tenth of our balance. The next comes down |
| Eclair could not parse 90 failures in a row | It reads the flags of `channel_disabled` as an update's, where one bit must be set. BOLT 4 says zeros | We set the bit. LND and Core Lightning still read it. Given each kind of failure that we send, encoded by hand, Eclair's decoder took all the others |
| ldk-node found no route to one Eclair, in one run of several | Eclair sent an update under our alias, and the public one in the same second. We dropped the second as not newer, and LDK needs both ends' updates | An update for the network outranks one for us alone |
| Up to six errors a second in an LND's log | Each test of a host's reach was a connection that ended before BOLT 8 | The handshake's last ACK is held back, so the listening program sees nothing |

Each has a test that needs none of these programs. The tests were written with the fixes, and not run against
the code before them. None of the four was in takeovers: 480 in seven runs, 300 of them with resumption,
closed nothing.

One of those 300 was slow for all: after a host loss, at a load average of over 200, the peers paid again
after 3.5 to 15 s. Its logs were not kept, so we do not know why. No other took over 6.3 s.

## What looked like our fault, and was not

- **Core Lightning failed 2,542 payments in the first 100 takeovers.** `xpay` took an HTLC that a reset had
  cut off for a limit of its own channel. With that record cleared after each failure, it failed 45.
- **An LND payer waited for good** for a payment that we had failed, when that failure emptied a closing
  channel. The close went through. By its source, it passes failures on in a goroutine that stops with the
  link. The flow now settles last.
- **LND found no route over a new channel.** Its mission control shunned the pair of nodes, for the channel
  closed before.
- **Eclair did not answer our `closing_signed`, and later force-closed at our `update_fee`.** On regtest it
  has constant rates. Its least, 5 sat/vB, was over twice our estimate; and when we lowered them all, our rate
  was over ten times its own.
- **ldk-node was away for 38 and 58 s after a reset.** It announces its address only at a 30 s tick, and our
  takeovers had begun before the first.
- **LDK held on to a silent host for 48 s, not 10 to 20.** With debug assertions it pings a third as often.
  Without: 19 s.
- **A host loss without a floating address cost only 4 s.** The host came back too soon, and reset its old
  connections.
- **Balances were off, in four runs.** The script read them while dust, or its own last payment, was pending.
  One of those was a run of 24 takeovers, which is not counted above. And one mass close failed because a
  peer's commitment confirmed before ours, which is now allowed.

The lock-outs that the docs give, 10 to 20 s for LDK and 30 to 90 s for LND, held. The lab's peers were not
changed.

## The rival

Seconds until the first payment, and until every peer was served. The load average is in brackets, on 32
cores.

| Hub | Crash | Host loss | Freeze of 20 s |
|---|---|---|---|
| Picket | 0.9/1.2, 0.6/0.7, 1.1/1.7 (150) | 0.9/1.6, 0.9/1.4, 1.0/1.3 (125) | 1.3/1.6, 1.6/2.2, 1.5/1.8 (120) |
| LND, 90 s | 85/89, 79/88, 74/75 (75) | 100/111, 88/90, 99/101 (80) | 21/23, 21/22, 21/21 (120) |
| LND, 15 s | 20/29, 24/30, 28/29 (100) | 40/47, 38/59, 39/61 (90) | 20/30, and a payment lost (92) |
| LND, 5 s | 15/16, 13/20, 16/27 (250) | 21/94, 62/64, 11/97 (100); two leaders once | 18/48, and a payment lost (118) |
| LND, 2 s | 12/12, 12/13, 12/13 (310) | 29/49 (204); two leaders, and then a payment lost | not run |

In each loss the logs show two instances at work on one database, a payee that settled, and a payer that got a
failure. A leader checks its lease once a minute, and no write depends on it. A quiet machine may keep one
leader with a shorter lease than 15 s, but no lease shorter than a freeze is safe from it. Lease 10 s was not
tried.

Core Lightning was first among the peers, and was replaced: after one takeover the LND hub hung up on it again
and again, over a list of channels that was out of order, which has nothing to do with clustering.

The highest rate, and the most channels that LND's cluster carries, were not measured: the machine was never
quiet.

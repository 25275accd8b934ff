# Other implementations as peers, and LND's cluster as a rival

## The problem

[The trial by hand](real-software.md) found faults that the lab could not, but nobody could repeat it, and it
had neither LND nor a takeover with a floating address. [Resuming sessions](session-resumption.md) skips
`channel_reestablish`, and had met only LDK. So we wrote `lab/interop`. [Its page](../docs/internals/interop.md) has the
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
- **Payments failed at the payer in routed zones:** 70 of 10,196. In another 48 takeovers, 21 of 1,450 did. All 18 of Core Lightning's were "Outgoing subdaemon died"
  on its own channel: a reset came before it had signed the HTLC. ldk-node's 3 found no route, and sent nothing. So none was accepted, but a takeover did fail them.
  To keep such a connection we would have to log unsigned updates. The trial had not asked whether we failed any forward, and now does.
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

## The rival on idle machines

Each run had a virtual machine of 8 cores to itself. Picket was `4f661ef`. The peers were twelve LND nodes,
unless a row says otherwise. A row may join runs from several machines. Seconds until the first payment, and until
every peer was served:

| Hub, channels | Crash | Host loss | Freeze of 20 s |
|---|---|---|---|
| Picket, 48 | 0.6/1.5, 0.6/1.0, 0.6/1.9; 0.4/0.8, 0.3/0.6, 0.4/0.8; 0.4/0.7, 0.5/0.8, 0.7/1.3 | 0.6/1.2, 0.7/1.2, 0.5/1.1; 0.5/1.1, 0.6/1.1, 0.4/0.9 | 0.8/1.5, 1.3/1.9, 2.0/2.5; 1.1/1.4, 0.5/1.6, 1.9/3.2 |
| LND 90 s, 48 | 109/110, 89/91, 107/116 | 84/84, 109/110, stuck; 114/120, 130/131 | 21/22, 21/22, 22/24 |
| LND 15 s, 48 | 31/33, 33/34, 45/46 | 43/44, 36/47, 98/102 and stuck; hung | 38/40, payment lost |
| LND 10 s, 48 | 22/22, 27/28, 26/26 | 30/31, 47/48, 32/42 | 80/82, two leaders, payment lost; 29/31, payment lost |
| LND 5 s, 48 | stuck; 29/31 and stuck; 32/34, 32/34, 35/36 | 20/20, 29/117 with two leaders, and a third that is void | 16/20, and then a new leader every 10 s |
| LND 2 s, 48 | stuck; 22/23, 16/17 | 15/17, 35/36 and two leaders, 31/111 and two leaders | not run |
| LND 15 s, 204 | 60/75, 68/76, 81/89 | 101/102 | not run |
| LND 5, 10 and 15 s, 48, after the rate | 366/369, 353/354, 352/365 | | |
| LND 5 and 90 s, 204, after the rate | No result after 10 minutes, and stopped | | |
| LND 2 s, 200, after the rate, four LND and four LDK peers | 285/317, 144/147, 90/123 and stuck | | |
| Picket, the same, on that machine | 0.7/2.5, 0.4/1.1, 0.7/1.9 | 0.7/1.4, 0.8/1.1, 0.5/1.4 | 1.1/2.8, 0.9/1.3, 1.1/1.9 |
| Picket, 1,000, those peers | 0.6/10, 0.5/11, 0.6/1.1; 1.0/15, 0.7/13, 0.8/12 | 0.5/1.3, 0.6/10, 1.1/11; 0.6/1.5 | 0.9/10 |
| Picket, 4,000, those peers | 0.5/133 | | |

"Stuck" means that an HTLC was still pending minutes later. Hub and peers were all LND, and we did not find
which held it up. "Hung" gave no result in six minutes, and we did not look why.

Payments a second, in turn on one machine with 12 channels: Picket 187, 137, 145; LND 34, 39, 35; Picket 204, 164,
183; LND 29, 26, 25; Picket 172, 136, 143; LND 33, 32, 32. With four LND and four LDK peers Picket made 83 to 93
with 200 channels against LND's 5, 29 and 37; and 59 to 77 with 4,000, for which the peers used about 6 cores.

What we got wrong at first:

- **We aimed at 4,000 channels.** Picket opened them in 308 s. LND's cluster dropped a peer while opening its second
  hundred at once, and with 36 at a time each round took longer than the last.
- **We measured the rate before the faults,** and took LND's six minutes for the cost of its channels. It was the
  same with 48, and a tenth of that without the 2,000 or so forwards before. The rate now comes last, which favours LND.
- **Picket's 10 s with 1,000 channels looked like a timer of ours.** It was LND reading 250 repeated `channel_ready`
  at 23 a second, on sessions that were not resumed. BOLT 2 demands them for channels that were never used. With 1,000
  to a peer it read 6 a second, missed a pong, and began again. Sending them behind other traffic might help; we have
  not tried.
- **LND checked its lease once a minute** in the first race. Three times a term did not stop the loss in a freeze.

### In sum, for 0.4.0

LND 0.21.2 ran on etcd 3.6.14 with the settings of its guide, and Picket was release 0.4.0. Each run had an idle virtual
machine with 8 AMD EPYC cores, but the machines' speeds differed by up to three times. The table gives the time until
every peer had paid or been paid again, and the attempts that failed. Each cell has three faults or more, unless a lost
payment ended the trial.

| 48 channels | Picket | LND, lease of 10 s | LND, 15 s | LND, default of 90 s |
|---|---|---|---|---|
| Crash | 0.6 to 1.9 s; 0 to 2 | 22 to 28 s; 207 to 552 | 33 to 46 s; 368 to 666 | 91 to 116 s; 71 to 1,244 |
| Host loss | 0.9 to 1.2 s; 0 | 31 to 48 s; 0 to 39 | 44 to 102 s; 6 to 185 | 84 to 131 s; 421 to 808 |
| Freeze of 20 s | 1.4 to 3.2 s; 0 | 31 and 82 s. **Lost a payment** both times | 40 s. **Lost a payment** | 22 to 24 s; 0 |
| Payments a second | 160 to 241 | 30 to 43 | 26 to 31 | 25 to 27 |
| The hub's CPU for each | 3 to 6 ms | 91 to 121 ms | 124 to 146 ms | 154 to 163 ms |

- After a crash or a host loss, Picket's outage is over ten times shorter. LND's grows with its channels and its
  traffic, to six minutes after a minute at its highest rate.
- Picket's rate is five times LND's when they take turns on one machine. The peers limit Picket's figure.
- With a lease shorter than the freeze, LND's old leader woke and worked beside the new one. The payee was paid, and the
  payer saw a failure.
- Seven of LND's trials ended with an HTLC still pending, or hung. None of Picket's did.

## The rival beside 0.9.0

Picket was `1cd7d801`, with 48 channels to twelve LND nodes. LND's lease was 15 s. The machine was shared, with a load average of 75 to 170
on 32 cores. Seconds until the first payment and until every peer was served, and the attempts that failed:

| Hub | Crash | Host loss | Freeze of 20 s | Payments a second |
|---|---|---|---|---|
| Picket, with priority | 0.4/0.6, 1.2/4.1, 0.5/0.7; none | 0.7/1.1, 0.5/1.1, 0.5/1.0; none | 0.5/0.8, 0.6/1.1, 0.6/1.2; none | 261, 289, 289 |
| LND, with priority, the four parts side by side | 25/26, 27/28, 28/29; 455, 281, 306 | 27/29, 33/34, 28/33; 7, 6, 22 | 28/29; 7, and a payer and its payee disagreed | 41, 36, 30 |
| LND, with priority, the whole trial | 28/33; 178, and one payment stuck | | | |
| LND, at ordinary priority | | 41/43, 37/39, 75/102; 11, 8, 9, and after the last a balance was off by 126 sat | 33/34; 3, and a payer and its payee disagreed | 13, 25, 15 |

The page gives LND's best row. We did not trace its wrong outcomes this time, nor Picket's 4.1 s.

## Takeovers before streams

All eight peers paid each other, while busy connections were still reset.

| | Floating address | With `resume_sessions` off | No floating address |
|---|---|---|---|
| Takeovers | 100 | 60 | 100, in five runs |
| Payments | 6,852 | 4,588 | 6,711 |
| Failed at the payer, for each takeover | 1.0 | 2.2 | 1.8 |
| Longest until a peer paid or was paid again | 3.6 s | 3.1 s | 62 s |

The machine was overloaded, with a load average of up to 140 on 32 cores. The network had no delay, and the times
include the payers' own pauses of up to 0.8 s. At higher loads, the longest of 200 takeovers with a floating address was
15 s.

| | LND | Core Lightning | Eclair | ldk-node |
|---|---|---|---|---|
| Busy sessions resumed, of 152, not counting freezes | 117 | 129 | 123 | 135 |
| Its own payments that failed in the 100 takeovers | 3 | 46 | 47 | 2 |

## The move of 204 channels

Its peers were four nodes each of LND, Core Lightning and ldk-node. `prove`, `try` and `undo` were killed 71 times. Picket forwarded
through eight takeovers and closed 24 channels, and the recovery took the balances of all 173 that were left.

## lnprototest

The suite predicts every signature, so it must know the node's keys. Ours come from a random number for each
channel. Working them out in the runner would not do, since some tests name the points outright. So the test
build, which has the deliberate faults, takes the suite's keys with `PICKET_SABOTAGE=known-keys`.

The suite's own runner lets a hang-up or a silence pass at the end of a test. Ours ends each connection with a
ping, which is how the first fault showed.

| Seen | Cause | Now |
|---|---|---|
| We hung up on an empty `init` | We wanted the features that BOLT 9 now assumes, for safety. But the messages that need them are refused without their fields anyway | Accepted |
| We refused a temporary channel id of zeros | A refusal by that id would fail all of the peer's channels | Refused only if the peer has one |

## Failures read by Eclair and LDK

Neither takes a route with fees and expiries from its caller. Each is given an invoice from a node that nobody
runs, whose hint has the wrong fee, delta or channel. Both read all twelve kinds. LDK then found no route through us
at all: `expiry_too_far` has no flag, and it takes that for a permanent failure of the node. We still send it, as
BOLT 4 says, since LDK's own limit is half of ours.

## The lab's peers

The workload format fixes a second connection, the redial and the silence, or leaves them to the file. So the
recorded habits went into a file, `lab/peers/recorded.toml`, and the code stayed. It passed on a loaded machine,
with 99% of channels back within 0.52 s, less their allowances. Three differences remain. The lab's peers dial all
three hosts, as the format says. They keep a replaced connection to another host open, which is harder on us. And
they ping five times in each timeout: fewer pings would make them give up sooner, and counting from the ping would
make them outlast the format's allowance. The file lengthens each silence to make up for that.

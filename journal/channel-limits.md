# What a channel may lose, and what a peer may make us keep

## The problem

0.3.0 never acted on stale state, and could still be robbed. Tests showed each of these:

| Case | Cost |
|---|---|
| A funder raises the fee to 6,968 sat/vB, keeps that commitment, pays, and broadcasts it revoked | 1,908,904 of the 3,950,000 sat that we were owed went to a miner |
| Dust and fee pass LND's 500,000 sat. LND sends "internal error", and we force-close | 500,049 sat burnt |
| 483 payments of 1 msat fail with 32 KiB each, and their payer leaves | 15.9 MB in one channel's state for good |
| Fees rise 50-fold while a channel that we funded is idle | No `update_fee` |

The wrong guess behind the first was written in the code: "no other bound is needed: the funder pays".
The funder pays only while it still has the money.

Except where a figure is given, the options below were weighed by argument and only the chosen one was built.

## Other nodes' defaults

Read from their sources: LND `90ea05d`, Eclair `5b765e0`, Core Lightning `090f4b0`.

| | LND | Eclair | Core Lightning | 0.3.0 | Now |
|---|---|---|---|---|---|
| Confirmations | 1 to 6, by size | 8 | 3 | 3 | 3 below 0.01 BTC, then 6, and 22 at 50 BTC |
| Contest delay | 144 to 2,016, by size | 720 | 144 | 144 | 288 to 2,016, by size |
| Dust, sat | 500,000 with the fee | 50,000 | 50,000 | 500,000 | 10,000 to 200,000, by size |
| Pending HTLCs | 483 | 30 | 30 | 483 | 30 to 483, by size |
| Funder's rate, sat/vB | 10, or the mempool's minimum | 10, or the mempool's minimum | The 100-block estimate, at least 5 | The estimate, to 100 | 10, or the mempool's minimum, to 100 |
| Highest rate taken | By the limit on dust and fee | 10 times its estimate | A multiple of its estimate | Any | 10 times ours, and always 500 |
| On `error` | Closes nothing | Closes, but not for LND's text | Closes, but not for LND's text | Closes | Closes nothing |

With 900 BTC in 4,000 channels, the mean channel of 22,500,000 sat gets 6 confirmations, two weeks to
punish, 450 slots and 56,250 sat of dust. All channels together could lose 20 BTC as dust before, and now
about 2.3. A confirmation for each 3 BTC keeps the block rewards that a reorganisation must risk above the
channel's value. Thirty slots everywhere would throttle the few hot channels that carry most payments, and
483 on a small channel let a peer run up more fees than the channel holds.

## The fee of a revoked commitment

| Option | Why not |
|---|---|
| Cap the rate by our estimate | A real spike lifts the cap, and a commitment from the spike stays usable for ever. 300 sat/vB on 483 HTLCs is 6,300,000 sat |
| Cap the fee in satoshis, as LND does | `update_fee` cannot be declined. Refusing it stops the channel in a spike, which is when a close costs most |
| **Make the peer's balance cover it** | Chosen |

The loss is the burn less what the peer still owns, so it is enough to control the second. The node logs
the largest burn that it has signed, and fails back any HTLC that would take the peer below it. That needs
no cooperation and closes nothing, and it also covers dust that we never agreed to forward. In the test a
funder that once held a fee of 141,160 sat can pay 305,000 of its 500,000 sat, and not 170,000 more. The
price is that an honest funder's peak fee stays locked until the channel closes, where it exceeds the
reserve and the dust allowance.

A cap on the rate remains, far above any market so far, with a warning and no close. It matters little by itself.

Where we are the funder, the peer's HTLCs run up our own fee. A first version followed the mempool's minimum to
100 sat/vB, at which 483 of them cost 2,100,000 sat. The rate now also stops where full slots would cost 500,000.
An LDK peer may close a channel that stays below its own minimum, which is the smaller loss.

The mark is an item of its own, since a channel's stored form could not gain a field. A burn within the
peer's reserve is not logged, so most channels never have one. The past of an older channel is unknown.

## LND's limit

LND adds up dust and fee on each HTLC that it receives. We would retransmit that HTLC on every connection,
so not closing on `error` is no cure by itself: the channel would stay down until an expiry closed it.
Staying below 500,000 sat by our own count is not enough either, because LND's HTLCs can cross ours. So
each offer leaves room for all the peer's free slots. That room is capped at 483 HTLCs of 546 sat, or a
high fee rate would stop all offers. Above 12 sat/vB a burst of the peer's could therefore still pass the
limit. This was read from LND's source, and has not met LND.

Matching LND's text, as Eclair and Core Lightning do, would leave its other errors closing channels. A peer
that has lost its state shows that in `channel_reestablish`, and still gets its close.

## The state's size

- A relayed failure is cut to the size of the onion that it replaces. That alone takes the 15.9 MB under 0.73 MB.
  Relaying long ones from memory only would have made a successor retransmit other bytes, for no known sender.
- Slots by capacity make that 45 KB for a small channel.
- An HTLC two weeks past its expiry closes its channel, so nothing stays for good.
- Many channels can still add up. Past an eighth of the store's quota, peers open no channels and each channel
  keeps 8 onions; at half as much again, none. One limit for all HTLCs would let whoever filled it stop every
  channel at once. The size is summed over the node, since one worker's share is cheap to fill. An HTLC
  cannot be declined, so the onion is dropped when the HTLC is logged, and not when it is routed.

## Replayed onions

Keeping each onion until its expiry is 120 million entries at 400 a second and 500 blocks.

| Option | Why not |
|---|---|
| Seal them into history | A disk lookup for each payment, and a lasting record of who paid through us |
| Bloom filters | False positives fail honest payments, and a successor could not tell its own unrouted HTLC from a replay |
| A large table that checkpoints leave out | Each restart would forget it |
| **131,072 rows of four 8-byte marks** | Chosen |

Standbys fill the table from the events that they already apply, so a payment logs nothing more. A mark names
the HTLC that brought it, which makes routing it again harmless. Marking and checking took 0.8 µs on a loaded
machine. A full table adds 4.7 MB to a checkpoint, and that is what limits it.

| Payments since | 10,000 | 100,000 | 250,000 | 500,000 |
|---|---|---|---|---|
| Replays caught, of 10,000 | 10,000 | 9,944 | 8,788 | 4,766 |

A patient attacker waits that out. It learns the next hop of one payment, and takes no money.

## Failing early

The danger is a preimage that is known to the chain and not yet to the incoming channel. A new height reaches
a worker in one step and a preimage in several, so failing on the height alone would lose that race after
every long outage. The node waits until the HTLC has been due for 10 s with a fresh view of the chain. It fails
nothing while the incoming peer is away, since that would save no channel and give up a claim on chain.

## Failures that LND could not read

LND's decoder takes an empty `channel_update` only in `temporary_channel_failure`. Reporting all five others as
that would have been one line, but LND gives a node a second chance only for a failure that names its policy.
They now carry the update. It is signed for the id in the onion, so that an alias does not reveal the funding output.

## Left as it is

- After a start that no memory survived, a channel is not closed for an HTLC's deadline until its peer or the
  operator vouches for it. That can lose the HTLC, and the alternative can lose the channel.
- Each failed HTLC above the dust limit leaves about 45 bytes of penalty data in history, on disk, for good.
- Jamming. Slots and liquidity can be held for an HTLC's whole expiry, as on any node.

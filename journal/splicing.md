# Splicing

The protocol, the command and who may splice. [The chain's side](splices-on-chain.md) has a file of its own, and [the internals](../docs/internals/splicing.md) describe what is built. [What is left](#what-is-left) is at the end.

## Problem

To move capital, an operator must close a channel and open another. Core Lightning and Eclair splice by default.
A splice takes some twenty messages, and a takeover can come at any of them, with or without a new connection.

It follows BOLT 2 at commit 1914628. Where that leaves room, LDK 0.2.9 and the sources of Eclair and Core Lightning of December 2026 decided.

## Where a negotiation's state lives

| Option | Verdict |
|---|---|
| In the session, and a takeover ends the connection | It breaks the promise of [streams](streams.md) |
| In the session, with the peer's messages as notes | Taking them in again would answer each a second time. A note of `tx_add_input` has up to 64 KB |
| In the session's footing | The whole transaction would be logged at every message |
| **As events of the channel** | Chosen. A successor has all of it from `apply`, and a session that is only resumed at rest can go on too |

So `Splices` is durable, also the part that BOLT 2 forgets with a connection. `Channel::connected` logs `Interrupted` for that. A move is logged without its parent transaction.
Only a half-read batch of signatures is kept in the session. It is in the notes, like the updates before it: as events, 20 unchecked signatures of 62 KB could be in an image.

The stored base holds the funding in force, and `ChannelField::Splices` all else. A channel that never splices stores the same bytes as before.

## Decisions

| Decision | Why |
|---|---|
| Once either side wants quiescence, the outcomes that are known get one more signature. Later ones wait | Without the wait, a busy channel never has a moment with no update pending. Without the signature, a peer that sends `stfu` on each connection keeps every outcome back |
| We answer only when all updates are committed. After 2 s we ask once our own are | LDK hangs up on an answer that finds one of its own under way |
| A pause ends the connection after 60 s, or 600 s with no HTLC | BOLT 2, and Core Lightning's own limit |
| A built transaction is aborted only when it has stalled on three connections. One that we have signed never is | LDK force-closes on `tx_abort` once it has our commitment |
| The wallet signs before our `commitment_signed` leaves | The peer may answer that with `tx_signatures`. An abort after those costs the channel |
| An order is tried on three connections, and for six blocks | It outlasts a takeover. A `warning` ends it at once |
| An order names the candidate that it replaces | If that has taken force meanwhile, a higher fee must not become a second payout |
| When the peer replaces a splice, we repeat our last part at its old fee | The operator's payout would vanish otherwise. Eclair does the same |
| A peer may make 8 candidates, and we 10 | Each costs a signature for every HTLC, in every commitment |
| After a splice each side's reserve is 1% of the capacity. The peer is failed only under the lesser of that and the agreed one | LDK and Eclair keep the first, and Core Lightning the second |
| We do not splice in so much that a peer that funded the channel falls under the new reserve | LDK force-closes on any HTLC that finds it so |
| Every replaced funding is kept, at about 120 bytes | A pending forward may name its channel by any old short id |
| A closed channel's funding never changes. `as_spliced` gives a copy on a candidate | A reorganisation needs nothing undone, and the code that enforces a close sees one funding |
| A funding that we do not know, in `my_current_funding_locked` or in a batch, stops the channel | A splice leaves the commitments' numbers alone, so nothing else shows that an old store has lost one |

## The command, and what may be spliced

| Question | Not chosen | Chosen |
|---|---|---|
| A repeated `--in` or `--out` | A replacement, which would hide that the first took effect | It is refused while ours is pending, and afterwards by the old name. A raise has no amount, and repeats the first's |
| A raise that meets the lock | To look before the wallet plans. The lock can come between, or wait unread in the worker's line | The order names the funding and the candidate that it was planned on |
| When the call answers | At the order's commit, with no transaction; or at the lock, an hour later | At our signature, or after 30 s with the order standing |
| Connections from before the raise of the level | To renew them, as for `option_simple_close`. Nearly every peer has one of the bits, and [payers fail their own payments](bugs/renewal-fails-payments.md) then | They stay. The command says how to renew one. So the tests of the raise are unchanged |
| A channel acceptor | To ask it as about a new channel. LND's request has no word for a splice, and the held message would have to outlast takeovers | A peer adds no funds while one is attached |
| The contest delay of a channel that grows | No bound, so that a peer opens small and gets two days for any sum. The full delay for the new size, which refuses every splice in over 2,880,000 sat | Half of that delay. The operator's own splices are not bound |
| The most in flight | To offer every new channel an endless one, which changes what all peers see | It stays as agreed |
| A stale view of the chain | To refuse, as for an opening. Tried: ldk-node's splice failed when it met a successor's first 100 ms | Only the operator's order waits for it |
| Old short ids | To expire them after 72 blocks | They stay. Each took a transaction, and the API's reports name peers by them |
| A peer that never signs | To close by force, which the node does for no other silence | Forwards are refused, and an alert is raised |
| A doubt | To keep it until the peer has signed, and so named its fundings. Every idle channel would then carry nothing | It ends as before. A lost candidate cannot be got back, so a close is the only end, and no HTLC is locked in on the way. An order is withdrawn, since a lost state may have said that it failed |
| Large coins | 125 coins of 65,000 bytes: 8 MB in a record, for each of ten versions | 200,000 bytes in all. The wallet passes over a coin that it cannot show |

Reading for this found four places that knew one funding. The peer's reserve was taken to cover what it could burn, though a splice out lowers it. `ExportAllChannelBackups` would have failed for good, as
the list names the first funding. And the ceiling and `picket wallet` counted a splice's amount twice or not at all between its block and its lock.

## What went wrong on the way

- **A coin could have been stolen.** The peer keeps our signature on the commitment of an aborted transaction. It could learn our parts, add our coin as its own input, get that signature and abort.
  When our order then built the same transaction, it would hold an unrevoked commitment that credits it with our coin. LDK's refusal of a repeated transaction in a test pointed to this.
  Now each built transaction is remembered until that commitment is revoked, and is refused with any other balance.
- **Aborting a replacement when an earlier version confirmed closed the channel** (seed 39 of the random test). The peer had signed first, so it had to keep the replacement and missed our signatures for it.
  Now a built replacement is signed before the lock. A peer that aborts so gets a warning, until our chain has caught up.
- **Forwards stayed in line after an order was withdrawn** (seed 1405 of the simulation, in its peer, and then in a test of the router). The pause ended with no message, so nothing gave the channel another turn.
- **A refused order was tried again.** Core Lightning answers a fee rate over its maximum with a warning and hangs up, and two of those set the channel aside.
- **Seeds 1526 and 2088 hung up on an honest peer,** and the fault was the simulation's. Under lying clocks it gave a connection to a superseded instance that asked after its successor had.
  A relay goes back to no earlier epoch, and now neither do the simulated links.
- **The first run with Core Lightning under payments closed a channel.** The earlier trial had held two HTLCs and sent nothing. [Its three faults](bugs/core-lightning-in-quiescence.md) have a file.
- **Three failures were the trial's.** ldk-node closed over an HTLC that met nine blocks at once. `xpay` paid in two parts, and so two fees. And our `update_fee` changed the balance that is shown.

## Runs

[The internals](../docs/internals/splicing.md#how-it-is-checked) list the tests. LDK 0.2.9 has no replacements, so those and the random runs are between two of our own channels.

The trial `splicing` ran with Core Lightning 26.12.1 and ldk-node 0.7.1, on a build at opt-level 1 and a shared machine of 32 cores with a load of 50 to 140. Each run passed: no channel closed, the node failed no forward, and every balance was right.

| Seed | Takeovers | Splices, and replacements | Payments | Failed by Core Lightning itself | Longest payment |
|---|---|---|---|---|---|
| 1 | 24 | 32, 12 | 2,224 | 34 | 18.6 s |
| 2 | 24 | 32, 12 | 2,243 | 28 | 17.5 s |
| 7 | 12 | 16, 6 | 1,423 | 17 | 5.0 s |

The first two had their long waits in the same three minutes, beside builds. Those were not traced. In the trial `upgrade` from 0.8.0, with LND too, the raise of the level ended no connection and failed none of 596 payments.

Speed was not measured. While a splice is pending, each signature is made and checked once for each funding, and no standby helps to check a batch.

## What is left

[The chain's side](splices-on-chain.md#what-is-left) has its own list. Beside that:

1. **The lab's peers do not splice.** So the independent check has no splice, `on_chain/cut_calls.rs` lacks the call, and CI runs the node's side of the command only up to a refusal.
2. **Not run:** Eclair, a zero-conf or imported channel, our replacement of a peer's splice with another implementation, and coins with large transactions through a stream.
3. **The simulation's splices meet no old store.** The model and the router's test have that.
4. **A splice that the store has lost between our commitment and our signature** is aborted, although the peer could send all of it again.
5. **The alerts' times start afresh** at a takeover, except for the lateness of a splice of ours.

# Splicing

The protocol is built, in the channel and the router, and so is [the chain's side](splices-on-chain.md). **The node offers no feature bit and no command**, so none of it runs yet. [What is left](#what-is-left) is at the end.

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

| File, in `crates/channel/src` | Job |
|---|---|
| `splice/construction.rs` | The interactive transaction. Our moves follow from the plan, so its state is the peer's moves |
| `splice/contribution.rs`, `candidate.rs`, `event.rs`, `message.rs` | Our part and its fee; a built transaction; the logged steps; the wire |
| `channel/splicing/quiescence.rs` | `stfu`, and the limit on a pause |
| `channel/splicing/negotiation.rs` | Orders, what each side may ask, and `tx_abort` |
| `channel/splicing/signing.rs`, `locking.rs`, `reconnection.rs` | The signatures; `splice_locked`; `channel_reestablish` |
| `channel/splicing/apply.rs` | The only code that changes `Splices` |
| `channel/backing.rs`, `batch.rs` | Balances and reserves on each funding; a signature for each |

The stored base holds the funding in force, and `ChannelField::Splices` all else. A channel that never splices stores the same bytes as before.

## Decisions

| Decision | Why |
|---|---|
| Once either side wants quiescence, the outcomes that are known get one more signature. Later ones wait | Without the wait, a busy channel never has a moment with no update pending. Without the signature, a peer that sends `stfu` on each connection keeps every outcome back |
| We ask once our own updates are committed, and answer only when all are | LDK hangs up on an answer that finds one of its own under way |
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

Departures from BOLT 2:

- Our funding key stays the same, so the seed and the peer's key are all that a recovery needs.
- A request that the peer cannot afford, or one out of order on a quiescent channel, gets `tx_abort` where a warning is asked for.
- A negotiation takes 1,024 messages, not 4,096 of each kind. The peer's outputs must be standard, and its lock time within six blocks.
- A zero-conf channel's splice is locked at its full depth, and no channel is spliced before it has confirmed.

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

## Tests

| Command | What it runs |
|---|---|
| `cargo test --release -p picket-channel --test ldk splices` | With LDK: in and out, begun by either side, on a channel funded by either, with a new connection and a reload at every message, and with a successor at every message. LDK 0.2.9 has no replacements, so those, bad contributions and random runs are between two of our own channels. libbitcoinconsensus checks the splices and commitments |
| `cargo test --release -p picket-router --test forwarding splicing` | Forwards through both kinds of takeover at every message, old short ids, the new announcement, and a peer that stalls |
| `cargo run --release -p picket-sim -- splices` | Both sides splice and replace under payments and failing hosts |

The trial `splicing` of `lab/interop` was run once, on a cluster whose `features.rs` had the two bits added. Core Lightning 26.12.1 spliced out and in, on a channel that it had funded and on one of ours.
Each splice had an HTLC each way, and payments, a crash of the active and a restart of the peer before it confirmed. Each was locked and announced, and the books added up.
With a stand-in for the command, it also took a splice out of ours, which was locked. It refused our replacement for being 1 sat short, as it counts one more unit of weight. We now pay for two more.

Speed was not measured. While a splice is pending, each signature is made and checked once for each funding, and no standby helps to check a batch.

## What is left

[The chain's side](splices-on-chain.md#what-is-left) has its own list, with the command, and with a way to lose an HTLC that must be closed first. Beside that:

1. **Offer the bits,** last of all: quiescence and `splicing_production` in `features.rs`, at level 4 or, once that is released, a later one. Then drop the tests' own offers
   (`with_splicing`, the simulation's `offer_splicing`), turn `splicing_is_not_offered_…` round, and test `Shard::will_splice`, which is never true today.
   A new bit renews every connection.
2. **The API, `picket channels` and the page** show no candidate, and the reserves of `Terms` in place of `Channel::reserve`. So does `lnd/pathfinding.rs`, and `admission/burn.rs`.
   `Notice::SpliceFailed` is only logged, and the command needs it.
3. **A peer's splice is not screened.** `channels.min_capacity_sat` and `max_capacity_sat` hold, but the acceptor is not asked, and nothing refuses one on a channel that is on probation,
   or whose funding has left the chain. Neither side's splice is checked against the ceiling or the wallet's reserve here.
4. **Terms that came from the first capacity stay:** `max_in_flight`, the slots and the contest delay. A channel that has grown tenfold keeps its short delay, and no message can change that. Decide whether to bound its growth.
5. **A peer that never signs after we have** keeps the channel paused for good. Forwards are refused after 70 s on each connection and deadlines close it, but nothing alerts, and an idle one stays open.
   The same goes for a peer that aborts after our signature and then signs for fewer fundings.
6. **Doubt.** An old store that has lost a splice stops the channel when the peer names it, in `channel_reestablish` or a batch. Before that, agreement on the numbers lifts the doubt, and we may sign
   for too few fundings, which makes the peer close. The models of doubt know no splices.
7. **Old short ids never expire,** and `Link::peer_update` keeps the old one until the peer sends another. A payer that uses the new one before the peer's `splice_locked` has come is refused.
8. **A stream's output** holds the whole of each `tx_add_input`, up to 64 KB a coin. Large splices were not tried against its limits.
9. **Not run:** ldk-node, Eclair, a replacement with another implementation to its end, our splice in with Core Lightning, a zero-conf or imported channel, taproot coins, the lab's peers, the independent check, and `finds/run PROGRAMS splicing`.
   Nobody else has tried to lose money with it.
10. **Docs:** channels.md, the README, the changelog and the known issues still say that there is no splicing. The tables above belong in a page of the internals then.

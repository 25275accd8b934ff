# Splices on the chain

The chain's side of [splicing](splicing.md). A channel with one funding stores the same bytes.
[What is left](#what-is-left) is at the end.

## Problem

Any spend of a funding closed its channel. Claims, the books and `channels.json` knew one output.
A channel puts a splice in force only when both sides have seen it deep, and never once it is closed. The chain can be ahead of that, or after a reorganisation behind.

## Options

| Question | Not chosen | Chosen |
|---|---|---|
| Who says which funding is unspent | The channel. Then a closed one is wrong for good, and the books move six blocks after the wallet's coins | The chain's state. `Sighting::Spliced` is logged with its block and undone with it, so it takes most sources |
| What `Watch::outpoint` is | The funding in force. A reorganisation could then take out the first, which nothing would see again | Always the first. `Watch::splices` has the last splice, the candidates and our order |
| Closes on a candidate | An `Enforcer` for each funding | One, which `follow`s a funding by way of `Channel::as_spliced`. A plan follows whatever its close spends |
| A splice's coins | An `Attempt` in the chain's log. It would be a second record of the channel's order, to be kept in step over aborts and takeovers | Leases that follow from the `Watch`. A channel that is splicing is not idle, so a successor knows them before it serves |
| Kinds in the books | New ones, which every reader of an export would have to learn | `open` or `close` for the move, `open-fee`, and `withdrawal`. The first two have the note `splice` |
| Recovery | Only the listed fundings. The list would go stale at each splice, and it never has | Follow the chain from any listed funding. Our key never changes, and shows when a funding is spent |

| Where | What |
|---|---|
| `onchain/src/splices.rs` | What a shard tells the service. It answers `Finding::Spliced` at each block, and `Finding::Witnessed` |
| `chain/src/splices.rs`, `scan.rs` | The mined splices of each channel, and the sum of their changes. Two are kept beyond the reach of reorganisations |
| `chain/src/service/splicing.rs` | `Handle::plan_splice`, the wallet's signatures, leases and the broadcast |
| `chain/src/service/defence.rs` | One source's blocks: a cheat on any known funding is punished, and a splice is no close |
| `chain/src/books/classify.rs` | The lines. What else a peer pays the wallet in a splice is a deposit |
| `recovery/src/splices.rs` | Where a splice may have moved a channel |

## Decisions

- A splice in force that leaves the chain makes its channel `Missing`, as a first funding does. It is sent again, and never given up.
- A closed channel broadcasts no candidate. Its commitment spends the newest funding of the agreed chain, or of a lead with real work.
- A candidate in a mempool can be too dear to replace. So our commitment also goes out on it, and the anchor's child pays for both.
- The wallet signs only the inputs that the channel added from our order, and none that a claim has taken since.
- A spend that looks like a splice, and that an old store lacks, fails no HTLC and is never resolved. So the channel stays in `channels.json`.
- Unspent, a splice out with a new key of the peer's looks just like a simple close to a script hash. If no copy lists it, a recovery asks
  the peer to close, waits six blocks from then, and [names the output](bugs/janitor-1.md) if no close has come.

## Tests

`--test chain splices` has both ends on the simulated chain, most of it with a takeover at each block, and checks the books at each. Its random runs passed on 24 seeds.
`picket-recovery`'s `splices` has old and new lists, and old data. The router's fixture requires after every turn that the service has been told of each change.

## What is left

1. **[A pinned candidate](bugs/pinned-splice.md)** can lose a bounded sum.
2. **A candidate that can never confirm** is broadcast until it is replaced, [gives its coins back](bugs/noted-14.md), and blocks a close by agreement. That happens when the peer, or a claim of
   ours, has spent one of its coins. It raises an alert after 72 blocks. No child raises a slow splice of an open channel.
3. **[A splice that an old store lacks](bugs/store-lacks-a-splice.md)** is swept, but no HTLC is claimed there.
4. **A commitment on a replaced funding,** after a reorganisation deeper than the splice's depth. The peer's are [claimed from](bugs/noted-24.md), revoked or not.
   We cannot close by force there.
5. **Tests that are missing:** one transaction that splices two channels; a peer's payment to our wallet within a splice; the keeper's
   rewriting of `channels.json` after one; and splices in the bidder's random runs.

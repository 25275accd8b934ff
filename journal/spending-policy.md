# A spending policy

**The problem.** One admin token could send all funds anywhere, in one call. Tools hold such tokens on machines that are
guarded less well than the hosts.

## Where the check is

| Option | Verdict |
|---|---|
| In the dispatcher, by decoding each request | One place, but it cannot know a fee: the wallet chooses the coins later, and a search the route. Reserving the worst case refuses honest calls |
| By the books, after the fact | They lag, so callers that race all pass |
| **Where value leaves** | Chosen. Seven places serve all methods that spend: an attempt, a peer's acceptance, a close's order, and the wallet's payment, bump, signed draft and splice |

Those run on different threads, so they share one `Guard`, which checks and counts under one lock. Forwards never touch it.
A turn pays one test of an empty list.

The table of methods is tied to this twice. Every change needs a rule, and under a policy one without a rule is refused. A cluster test
has a theft for each method whose rule is not "free", and fails for one that it lacks.

## How the count is logged

- **Payments** are counted by their shard, in the record that ends the attempt, so a takeover counts each exactly once. What is pending is
  in the log already. Counting at the start, with a refund, would let held HTLCs of several windows settle together.
- **All else** is rare, and goes into the shared settings' image ahead of its effect. A crash in between counts something that never left,
  and never the reverse. Payments could not go there, since that image may have 512 KiB.

The window slides. Fixed periods would give twice the limit across a boundary.

## Loosening

A stored change that applies itself after the delay would go off after the thief's token was revoked, and needs a stored form
for each kind of change. So a request is only a text, and lets one later call do exactly that. All changes of the shared settings pass one
function, which compares before and after. It names every field, so a new one does not compile until somebody has decided.

The delay is in blocks, and begins only on a fresh tip: from a tip that is catching up, it would be over in seconds.

A thief can tighten too. If he could drop the key or make the delay endless, he could hold the funds to ransom. So any change of the key
is a loosening, and the delay is at most 2,016 blocks.

## What a thief would try

| Way | Answer |
|---|---|
| A withdrawal, bump or close at 10,000 sat/vB | The fee counts |
| A huge transaction at 1 sat/vB, which the node then raises by itself | It counts at the estimate |
| Many channels to his node, which he closes at our cost | Each counts for its first commitment |
| A signed PSBT, broadcast with no commitment | All of it counts |
| A rebalance, whose preimage he knows | It counts in whole until it is back |
| The same with a customer's invoice, so that the customer's payment looks like the loop's return | The first design fell for this. Now the incoming onion must be that attempt's own |
| As the payee, he grinds an onion to us with the 8-byte mark of an attempt that he holds | A second model found this by reading. The attempt must also be to us, and come back whole |
| Zero fees, or inbound discounts | No forward sends on more than it brought |
| An acceptor that trusts his zero-conf channel | Refused, unless the settings trust him |
| `picket stop` with his HTLCs pending, or before a cheat | A loosening |
| `DeriveSharedKey`, to speak as the node to peers that trust it | Refused |
| Backups and exports | They hold no secret |
| Tokens and members | They need the seed or the authority's key |

[What stays open](bugs/stolen-token.md).

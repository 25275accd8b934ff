# sentry-9: a refused splice or opening used up the spending limit

Rank 3. Fixed.

**Found** by a tester, a model. Two splices that the node itself refused took 72,600 sat of a limit of 100,000, for 144 blocks.

**Cause.** The wallet counted the fee when it planned, and kept nothing by which to give it back.

**Fix.** A splice is counted as its shard takes the order, and is given back if that refuses it, or logs its withdrawal while the caller waits.
Its coins are then free at once. A funding is given back if it is dropped before every peer has signed.

**Test.** `a_funding_counts_for_the_policy_only_once_its_peer_has_signed` in `crates/chain`. The splice's half has no test of its own.

**Cost.** The count stands after a takeover, and for an order that lapses later. A raise counts its whole fee.

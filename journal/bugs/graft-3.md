# One source of three closed a channel with an old splice

Rank 2. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** It showed a block with an earlier or a replaced splice, and the node closed the channel by force. An honest source on a stale branch did the same. Another tester found it as miner-6.

**Cause.** In a lead, any spend of a funding with our signature passed for a close, and old splices are public.

**Fix.** Only a commitment does. Another spend stops new HTLCs, and only if its lead is proven.

**Test.** `a_splice_that_was_replaced_or_is_old_closes_nothing` in `crates/chain/tests/chain/outages.rs`.

**Cost.** A splice that the store lacks ends its channel only once it is agreed.

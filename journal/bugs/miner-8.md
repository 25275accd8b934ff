# miner-8: a raise of a close behind a child did nothing

Rank 3. Fixed.

**Found** by a tester, a model. The node had given a simple close a child at 20 sat/vB. `close --fee-rate 30` succeeded, and bitcoind refused
the new version.

**Cause.** A raise was compared with the close alone, and a replacement must pay for the child too.

**Fix.** The order is refused with the least rate that replaces both.

**Test.** `a_raise_behind_a_child_reaches_the_mempool_at_the_least_rate_that_is_named` in `crates/chain`.

**Cost.** None. A child of the peer's is not counted.

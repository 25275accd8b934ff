# A refusal that no bid could cure still burnt half

Rank 1. Fixed.

**Found** by a tester, a model, in the first fix for [sequel-2](sequel-2.md).

**Showed.** With `-minrelaytxfee` at 5 sat/vB for 20 blocks, bitcoind refused the commitment. The first package that it took paid 1,006,409 sat.

**Cause.** The parent's "min relay fee not met" counted as a refusal of the bid.

**Fix.** It does not. A bid starts at the mempool's minimum anyway.

**Test.** `only_a_refusal_for_a_fee_or_a_rival_counts` in `crates/chain`.

**Cost.** None.

# A tower whose bitcoind stayed a block behind never raised a penalty

Rank 1. Fixed.

**Found** by a tester, a model, in the first fix for [sequel-2](sequel-2.md).

**Showed.** It lay at 1 sat/vB for 281 blocks, and the cheat won. No release had this.

**Cause.** Each offer dated the same bid afresh, by a header that was past the next tip.

**Fix.** A bid keeps its earliest date.

**Test.** `a_penalty_still_rises_while_bitcoind_stays_behind` in `crates/chain/tests/chain/towers.rs`.

**Cost.** As for [lantern-2](lantern-2.md).

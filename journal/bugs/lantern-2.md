# A node whose bitcoind stayed three blocks behind never raised a claim

Rank 1. Fixed.

**Found** by a tester, a model, in the first fix for [sequel-2](sequel-2.md).

**Showed.** The commitment lay at 1 sat/vB until the payer's expiry. No release had this.

**Cause.** A source with over two headers past its blocks heard nothing.

**Fix.** Any source hears, as of its best header. The earliest counts.

**Test.** `a_bid_still_rises_while_they_stay_a_few_blocks_behind` in `crates/chain/tests/chain/outages.rs`.

**Cost.** While every source lags by some blocks, each step waits that many longer.

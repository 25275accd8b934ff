# edge 26: a takeover in mid-batch leaves dead channels listed as `opening` for 2,016 blocks

Rank 3. Open.

**Found** by reading, by a model. It has not been reproduced, and no test shows it.

**Cause,** by reading. The batches that were dropped are known only in memory (`crates/chain/src/fundings.rs`). Nothing is spent.

**No fix has been tried.** One must not drop a channel whose funding a lost state has broadcast.

# sentry-10: a held rebalance counts in whole after a takeover

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** A loop of 600,000 sat to our own hold invoice was settled after a handover. It used 600,002 sat of the spending limit, and not 2.

**Cause.** `Receiving::loops` in `crates/router/src/shard/receiving.rs` is only in memory.

**Suggested,** and not tried. Log which attempt a held part is.

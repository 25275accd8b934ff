# edge 18: recovery from a total loss gives up money

Rank 1. No fix is possible.

**Found** by a model's review of 0.5.0.

**Cause,** by reading. Spending an HTLC's output needs its script, and so its hash and expiry. A penalty needs the peer's revocation
secret. Closing alone needs the peer's latest signature. All three change with each payment, and are the state that was lost. The chain shows
only a script's hash. A backup that held them could be stale, and broadcasting from it would forfeit the channel.

The 10,000 addresses are only the runbook's example, which says to raise `range`.

**Test.** `crates/recovery/src/tests.rs` shows what is recovered. `a_payment_that_was_pending_at_a_total_loss_is_taken_back` is expected to fail.

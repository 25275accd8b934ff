# clerk-10: `picket_pending_htlcs` keeps a closed channel's HTLCs after they have ended

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** It gave 3, twenty blocks after all three payments had succeeded on chain.

**Cause.** `crates/node/src/api/activity.rs` counts every channel until it is forgotten.

**Suggested,** and not tried. Count only a closed channel's unresolved outputs.

# sequel-8: during a splice out, a payment of too much locks what is left

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** With 5,000,000 of our 6,000,000 sat being spliced out, a payment of 950,000 sat was not refused. Its parts held about 920,000 sat for 174 s, and another payment failed meanwhile with a wrong reason.

**Cause.** `crates/api/src/lnd/pathfinding.rs` goes by the balance on the funding in force, and the channel by the lowest of all candidates.

**Suggested,** and not tried. Give the search that lowest balance.

# lines 4: `rebalance` cannot move more than the last peer's largest HTLC

Rank 2. Fixed.

**Found** by an independent tester, a model, on 6cbdf33.

**Showed,** in 3 of 3 runs. The LND peer of `--to` forwards 60,000 sat at most in one HTLC. `rebalance 200000` said that no route was left, with no attempt, though four of 50,000 then succeeded.

**Cause.** A channel's largest HTLC in a search is the lesser of its balance and its sender's limit for one HTLC. `beside` in `crates/api/src/lnd/sending.rs` took the payment's other parts off that, and so off the limit too.

**Fix.** `edges` in `pathfinding.rs` takes them off the balance and the room in flight, and applies the limit afterwards. Route hints and the node's own direction have no limit for one HTLC, so they did not have the fault.

**Test.** `the_last_peers_largest_htlc_bounds_each_part_of_a_loop_and_its_balance_their_sum`, in `crates/api`. Its first form, with one channel back, failed without the fix.

**Cost.** None known. Small parts can still meet [lines 7](lines-7.md).

# wire 4: a reorganisation to a branch with fewer blocks is not followed

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** twice in two runs, when bitcoind left six blocks for a branch of two. A minute later a payment still waited, the lease had
moved twice, and `status` said that the node was catching up, although it was ahead of its source, on dead blocks. A branch of seven was
followed. Regtest has one difficulty, so `invalidateblock` stood in for a shorter branch with more work, which testnet4 allows.

**Cause.** `Running::catch_up` and `Follower::next_branch` compare only heights, and `Follower::is_fresh` counts the node's own dead
tip as the best known header. By reading, the node stays on the dead branch until the new one is longer, and forwards stop while the new one
is three or more blocks shorter.

**Fix.** The node follows a branch that is no longer than its own if no source still has its tip, and the best one is synced, has no
further header, and says that it holds our tip as a stale block. It has then compared the two. Following any source on another branch
would be unsafe, as one that is merely behind on a stale fork would rewind the node. Comparing `chainwork` was the first plan, but the
log does not hold our tip's, and it would not cover `invalidateblock`.

**Test.** `a_reorganisation_to_a_branch_that_is_no_longer_is_followed`, seen to fail without the fix, and
`nothing_is_undone_for_a_source_on_a_stale_fork`. It was not run again on a real bitcoind.

**Cost.** One `getblock` a turn while the best source is on another branch. While a source still has the old branch, or if none ever had
it, the node waits for the new one to be longer.

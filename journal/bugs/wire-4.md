# wire 4: a reorganisation to a branch with fewer blocks is not followed

Rank 3. Open; no fix was attempted.

**Found** by an independent tester, a model.

**Showed** twice in two runs, when bitcoind left six blocks for a branch of two. A minute later a payment still waited, the lease had
moved twice, and `status` said that the node was catching up, although it was ahead of its source, on dead blocks. A branch of seven was
followed. Regtest has one difficulty, so `invalidateblock` stood in for a shorter branch with more work, which testnet4 allows.

**Cause.** `Running::catch_up` and `Follower::next_branch` compare only heights, and `Follower::is_fresh` counts the node's own dead
tip as the best known header. By reading, the node stays on the dead branch until the new one is longer, and forwards stop while the new one
is three or more blocks shorter.

**Fix,** not made: compare `chainwork`. Following any synced source that is on another branch is unsafe, as one that is merely behind
on a stale fork would rewind the node.

**Test.** None. The simulated chain reports no work, and its reorganisations always end in a longer branch. An endpoint that is held
at a lower block only imitates a source that is behind, which must not be followed.

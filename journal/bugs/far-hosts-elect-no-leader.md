# Members that were far apart elected no leader

Rank 2. Fixed.

**Found** by a model, which tried sensible values of the lab's `[hosts] rtt_ms`.

**Showed.** At round trips of 110 and 150 ms, every member said "voting, no quorum" for good. At 80 ms the store ran.

**Cause.** A candidate gave up after `store.failover_ms`, before any vote could return. At first only the lab was changed, to raise that setting.

**Fix.** Each election that runs out of time doubles the wait for the next one's votes, adding at most 2 s. The new leader waits as much longer for its first answers. The addition wears off once it has committed.

**Failed.** Letting it wear off from the election on. Beyond 300 ms, the leader then stepped down before its first answer came.

**Test.** `members_that_are_far_apart_elect_a_leader_and_keep_it`, with round trips up to 450 ms.

**Cost.** A second split vote in a row costs 100 ms more. Far members still fail over sooner with a higher `store.failover_ms`.

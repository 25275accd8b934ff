# store 3: with one link down, the active believes that the store is full

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as refusals for a store that held 1 MB of 32.

**Cause.** Only the status of the store's leader corrected the holder's running total.

**Fix.** After 1 s without the leader's status, the holder takes that of any healthy member.

**Test.** `a_holder_that_cannot_reach_the_stores_leader_still_knows_how_full_it_is`, seen to fail. The script is
right.

**Cost.** None.

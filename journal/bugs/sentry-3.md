# sentry 3: an active with no quorum tells no tower

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** The tower was down while a peer paid, and both standbys were lost before it came back. A cheat then took 14,989,054 sat.

**Cause.** The active waited for the log's tail to commit before it sent secrets that had committed long ago. Standbys had a feeder of their own, which ran only while the node was offline.

**Fix.** One feeder runs on every host. Each turn notes the commitments that peers revoked in it. The active withholds those whose record has not committed, and waits for nothing.
A copy of the last confirmed look was rejected, since it would lack the last 0.2 s before the quorum went.

**Test.** `an_active_that_has_lost_its_quorum_still_tells_a_tower`, and `a_secret_that_has_not_committed_is_withheld_and_those_before_it_are_not`.

**Cost.** A short list and a lock for each turn that has a revocation, which was not measured. Each standby calls each tower every 5 s.

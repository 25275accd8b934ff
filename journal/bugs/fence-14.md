# fence 14: a hung thread looks healthy

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A standby whose following thread hung passed `/health/standby` for good. Hung workers stopped payments for 10.6 s, and
a hung chain thread for 20 s.

**Cause.** The log's view had no date. The waits for the active's threads were long enough for honest work.

**Fix.** A view that is 2 s old has no quorum, and is trouble. A worker that has not answered for 5 s makes the active yield; the
wait is counted in the vigil's ticks, so a pause of the whole process does not count. A chain thread that uses no CPU time is told
from a busy one, and gets 5 s without forwards.

**Test.** `a_standby_that_no_longer_follows_the_log_is_not_ready`, `a_hung_worker_makes_way_for_a_standby`, and
`a_thread_that_does_not_run_is_told_of_at_once_and_stops_forwards_for_only_5_s`.

**Cost.** A worker whose turn takes 5 s now costs a handover.

**A chain thread that keeps running** in one turn stopped forwards for 20 s, because a successor would repeat honest work. The wait is now 8 s. Honest work is
protected by the [back-off](fence-12.md) instead: the third host to meet it keeps the lease. So an honest turn of over 18 s, where it was 30 s, can cost two
handovers. `a_long_turn_stops_forwards_at_the_end_of_its_grace_and_yields_later` has the new time.

# fence 8: one restart during an uplink outage passes the lease round

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** No host reached the peers, and one instance was restarted. The lease then moved every 2.3 s until the outage ended.

**Cause.** A new process said `ready` before it had tested anything, and each handover made another new process.

**Fix.** A standby is better only by its own tests, and a test counts only once the peers are loaded: see [fence 12](fence-12.md). For an active of 0.5.0, a new
process is not `ready` before its first such test.

**Test.** `a_host_that_restarts_in_an_outage_is_no_better_for_it`.

**Cost.** A standby that has just started is chosen only after 3 to 5 s.

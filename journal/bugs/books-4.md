# books 4: a restarted host passes `/health/standby` with no chain source

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A rolling change with a wrong `[[chain]]` passed the gate on all three hosts in 3 s, and stopped the node.

**Cause.** Health meant that no trouble was shown, and trouble showed only after 2 s. A new process began as healthy.

**Fix.** Health is the latest dated observation. With none, an old one, or no good one since the start, the instance is unhealthy.
`picket status` leaves QUORUM blank until the first test has ended, so the manual's wait for a quorum also waits for that.

**Test.** `a_standby_whose_chain_source_has_never_answered_is_not_healthy` failed before. The tests in `health/work.rs` cover the
dates.

**Cost.** A new process is unhealthy until a source answers, and `handover` refuses it meanwhile.

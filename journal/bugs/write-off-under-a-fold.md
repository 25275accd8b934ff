# A write-off that a fold overtook gave up sound history

Rank 1. Fixed.

**Found** by a model that looked for the mistake of [keeper 10](keeper-10.md) elsewhere. It was shown in a test, and not on a cluster.

**Cause.** A write-off works from one snapshot. If a merge deleted that snapshot's runs meanwhile, as it does at once on a short disk, they seemed lost on all hosts, and their sums were booked as a loss.

**Fix.** It is worked out again if the manifest has changed meanwhile.

**Test.** `a_write_off_that_a_fold_overtakes_gives_up_nothing`.

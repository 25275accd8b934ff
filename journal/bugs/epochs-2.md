# epochs 2: `picket status` on a cut-off host says that none is active, if another runs beside it

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** In 11 of 75 concurrent calls, and in none of 23 alone.

**Cause.** Surveys go one at a time, so a second caller can wait 1.8 s. The command gave the other hosts' views 1.5 s.

**Fix.** Its wait is worked out from the survey's: two of them, and a second to connect.

**Test.** `status_on_a_cut_off_host_finds_the_active_behind_other_callers`.

**Cost.** With no active and a silent host, `picket status` can take 1.3 s longer.

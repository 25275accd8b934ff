# epochs 2: `picket status` on a cut-off host says that none is active, if another runs beside it

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** In 11 of 75 concurrent calls, and in none of 23 alone.

**Cause.** Surveys go one at a time, so a second caller can wait 1.8 s. The command gives the other hosts' views 1.5 s.

**No fix has been tried.** `OTHER_VIEW_WITHIN` could cover two surveys.

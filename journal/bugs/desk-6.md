# desk 6: `FeeReport` goes by an outvoted clock

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** With the active's clock two days ahead, `day_fee_sum` was 0 while `picket forwards` listed that day's forwards.

**Cause.** Forwards are dated by the clock that the hosts agree on, and the report's periods were counted back from the host's own.

**Fix.** It uses the agreed clock, as do the other readers in [dials 3](dials-3.md).

**Test.** `the_fee_reports_periods_go_by_the_agreed_clock`. The tester's script is right.

**Cost.** None.

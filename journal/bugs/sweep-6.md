# sweep 6: a source that asks 175 times what the others do raises no alert

Rank 3. Fixed.

**Found** by a tester, a model, on the real programs. The estimates were 2, 2 and 350 sat/vB.

**Cause.** Nothing up to 400 sat/vB counted.

**Fix.** Where another source has estimates, that bound is 20. The gap must last 2 s, since sources are asked at different moments.

**Test.** `a_source_that_asks_many_times_what_the_other_does_is_named`.

**Cost.** None.

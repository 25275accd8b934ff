# sweep 9: a repeated `CloseChannel` is refused once the estimate has moved

Rank 3. Fixed.

**Found** by a tester, a model, on the real programs.

**Cause.** Each call turned its target into a rate afresh, and a close that has begun takes no other rate.

**Fix.** A target sets no rate for such a close.

**Test.** `a_target_sets_no_rate_for_a_close_that_has_begun`.

**Cost.** None.

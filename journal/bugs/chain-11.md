# chain-11: a first source with no estimates hides the second's

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A withdrawal paid 1 sat/vB in a market of 50.

**Cause.** The market came from the first of the highest sources alone.

**Fix.** Its rates are raised to those of the first source that has estimates.

**Test.** `a_first_source_without_estimates_does_not_hide_the_seconds` was seen to fail with the fix taken out. The
tester's script is now right.

**Cost.** None.

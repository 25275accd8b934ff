# trace 6: a forward failed when the sibling that it waited for closed

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** Forwards had moved to a sibling, and failed when that was closed. Their own open channel was listed as `disabled`.

**Cause.** A channel that went out of use failed its whole line.

**Fix.** A forward that had moved there goes back to the channel that it named, with the time that it has waited.

**Test.** `a_forward_outlives_the_sibling_that_it_waits_for`.

**Cost.** None.

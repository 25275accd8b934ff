# steward-7: `picket start` is missing from `picket actions`

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** The list has the stop, and not the start.

**Cause.** That call takes a way through the API of its own, which records nothing.

**Fix.** Nothing can be logged during a stop, so the first active afterwards records the start. It does not know the caller's token.

**Test.** `a_planned_stop_of_five_raises_no_doubt_and_three_failures_stop_the_node_until_they_end`.

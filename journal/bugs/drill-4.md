# drill 4: a report that spans a lost segment leaves it out, and succeeds

Rank 2. Fixed. It came with the fix of books 2.

**Found** by an independent tester, a model.

**Showed.** `picket actions --since` gave 427 of 638 actions, and exit 0.

**Cause.** Any early date after the gap was taken to show that the gap was older still. An answer carries the date of its
call's start.

**Fix.** Only the first forward or action after the gap counts. A later one could be dated by a slow clock.

**Test.** `an_old_date_that_comes_late_does_not_show_that_a_gap_is_older_still`, seen to fail.

**Cost.** None.

# disks 4: if the newest segment is lost, reports that begin after the gap fail

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** `picket forwards --since 1s` failed until another segment was sealed, contrary to the runbook.

**Cause.** `catalog_since` looked for an older entry only in sealed segments after the gap.

**Fix.** It looks in the open part too.

**Test.** `a_report_that_begins_after_the_newest_segment_does_not_need_it`, seen to fail.

**Cost.** None.

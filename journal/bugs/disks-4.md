# disks 4: if the newest segment is lost, reports that begin after the gap fail

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** `picket forwards --since 1s` failed until another segment was sealed, contrary to the runbook.

**Cause.** `catalog_since` looks for an older entry only in sealed segments after the gap.

**No fix has been tried.** It could look in the open part too.

**Test.** The one that says `known bug disks 4` is expected to fail.

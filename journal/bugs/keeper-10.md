# keeper 10: a merge deleted files under a running report

Rank 3. Open.

**Found** by a tester, a model, on 0.7.0. On a disk with little to spare, `picket actions` said that history was missing on all three hosts.

**Cause.** Past the limit on bytes, replaced files had no grace at all.

**A failed attempt.** The files of a manifest that a query still held stayed for up to 15 minutes. With reports running on the tester's small disk, the next fold then did not come in 90 s,
in two runs of two, probably for want of that room. That is worse than a report that must be repeated, so it was undone.

**Test.** `a_disk_that_is_short_of_room_keeps_the_files_that_a_query_reads` is expected to fail.

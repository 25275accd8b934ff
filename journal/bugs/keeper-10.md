# keeper 10: a merge deleted files under a running report

Rank 3. Fixed.

**Found** by a tester, a model, on 0.7.0. On a disk with little to spare, `picket actions` said that history was missing on all three hosts.

**Cause.** Past the limit on bytes, replaced files had no grace at all.

**Fix.** The files of a manifest that a query still holds stay, for up to 15 minutes.

**Test.** `a_disk_that_is_short_of_room_keeps_the_files_that_a_query_reads`.

**Left.** A query that has its position in the log, and has not yet opened the manifest, is not seen. A repeat works.

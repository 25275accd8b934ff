# keeper 10: a merge deleted files under a running report

Rank 3. Fixed.

**Found** by a tester, a model, on 0.7.0. On a disk with little to spare, `picket actions` said that history was missing on all three hosts.

**Cause.** Past the limit on bytes, replaced files had no grace at all.

**A failed attempt.** The files of a manifest that a query still held stayed for up to 15 minutes. With reports running on the tester's small disk, the next fold then did not come in 90 s,
in two runs of two, probably for want of that room. That is worse than a report that must be repeated, so it was undone.

**Fix.** The node repeats a query that fails while the manifest changes, on the new one. No file stays longer.

**Cost.** On such a disk a report can take twice as long. One that outlasts every fold runs until its caller hangs up.

**Test.** `a_query_whose_files_are_deleted_under_it_is_answered_from_their_successors`. It replaces a test that asked for the failed attempt, and now has a merge delete runs that the query needs.
`the_api_reads_the_history_only_through_queries_that_outlast_a_fold` holds every report to that path.

# drill 6: a restored segment that cannot be read ends the alert, and nothing says why

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** After `sudo cp`, the alert for a lost segment gave way to "yet to check or copy", all three hosts failed their
checks, and nothing named the permissions.

**Cause.** Of a read's error only "not found" was kept, and a segment counted as lost only while all three hosts said just
that.

**Fix.** The host names the file and the error in `picket status`. A segment stays lost until a good copy has been seen. The
runbook gives the command that sets the owner.

**Test.** `a_restored_file_that_cannot_be_read_is_named_and_still_counts_as_lost`, seen to fail.

**Cost.** None.

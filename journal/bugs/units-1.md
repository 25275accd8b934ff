# units-1: with a folder that it cannot write, the node keeps no backup and no mark, and all is green

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** After a reinstall the lists and marks stood still, and an old store was accepted.

**Cause.** The unit did not name `picket/node`, nothing tried a write at the start, and later failures were only logged.

**Fix.** systemd now repairs the folder's owner. An instance refuses a folder, mark, list or history folder that it may
not write; a full disk is no reason to refuse. A mark or list that cannot be saved shows in `picket status` and
`picket_warnings`.

**Test.** `a_folder_or_a_mark_that_may_not_be_written_is_refused`, `a_failed_save_is_reported_until_one_succeeds` and
`a_list_that_cannot_be_written_is_reported_until_it_can` were seen to fail with the fixes taken out. The tester's three
cases are now right. The script gives the cluster 1 s to return where it means 30, so two of them need that mended on a busy machine.

**Cost.** A host with such a folder no longer starts.

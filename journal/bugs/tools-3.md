# tools 3: `picket migrate` stops all three hosts if etcd's folder is a mount

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The checks passed. Past the point of no return each host failed to remove `store/etcd`, for ever, and nothing started until it
was unmounted.

**Cause.** `finish` needs that folder gone, `is_old` takes its existence for an old store, and the rehearsal did not look.

**Fix.** The rehearsal refuses a mount at or under anything that it would delete, and says what to do. The old cluster runs on meanwhile.

**Test.** `nothing_changes_while_a_disk_is_mounted_in_the_folder_that_would_be_deleted`, which failed first.

**Cost.** None.

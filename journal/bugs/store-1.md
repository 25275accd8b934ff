# store 1: a failed sync counts as synced

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as 0 of 20 confirmed invoices after passing write errors, one host at a time, and a clean restart.

**Cause.** After a failed sync Linux keeps the pages, marked clean. The next process read the append from the cache, synced nothing,
and appended behind a hole. The next cold start cut the file at the hole, before it set the disk aside.

**Fix.** Every attempt to open a disk drops the last append from the cache, reads it, writes it again, and syncs it through the same
handle (`disk/unsynced.rs`). That covers the retry of a failed sync at a start too. Within a process, once one sync of the log has
failed, all later writes and syncs fail: two threads sync it, and the kernel tells only one. A log is cut only when nothing that was
synced lies beyond the cut, by the count beside it or by a later append in the file. Otherwise it is set aside whole.

**Test.** `a_start_writes_the_last_append_again_and_no_other`, `after_one_sync_has_failed_no_other_succeeds` and
`a_hole_before_sound_appends_is_damage_and_the_file_stays_whole`, each seen to fail with the fix taken out. They cannot make a real
disk fail. The script does, on ext4, and is right: 20 of 20.

**Cost.** A start reads up to 4 MB and the last append from the disk even if they were cached, and writes that append once more.
A hole that 0.5.0 has already left is not mended. It goes when the log is next trimmed, or is found as damage at a cold start.

**In the simulation.** Its disks now hang, fail to open, and fail a sync that leaves its writes in the cache. It stands in for `disk/unsynced.rs` and does not run it: with
`cache_is_trusted`, a start leaves them there, and the store loses a write.

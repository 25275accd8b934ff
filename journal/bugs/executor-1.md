# executor-1: a damaged store is not rebuilt on a volume of `store/raft`'s own

Rank 3. Open. Nothing is lost: the member stays away, and says why.

**Found** by an independent tester, a model.

**Showed** after one bit of the image had flipped. If `raft` is a mount, the member fails for good, as in 0.7.0. If it is a link to a volume, the member is rebuilt in a plain folder, and its next start waits for that volume.
That wait came with the fix of [curator 2](curator-2.md). `picket upgrade check` now [refuses](commands-ignore-a-missing-volume.md) such a host.

**Cause.** A disk is set aside by renaming `raft`. A mount cannot be renamed, and a link goes aside in place of its target.

**Why it stays.** No fix was built. Moving the files one by one is not atomic, and a crash between them would leave part of a disk that could pass for a whole one. After a link has gone, the store is no longer on
the volume that its operator chose, and the log names the note to delete.

**Test.** `a_damaged_disk_is_set_aside_although_it_is_a_mount` and `no_volume_is_awaited_after_a_link_to_one_was_set_aside` are expected to fail.

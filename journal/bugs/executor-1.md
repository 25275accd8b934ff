# executor-1: a damaged store is not rebuilt on a volume of `store/raft`'s own

Rank 3. Fixed for a link, and open for a mount. Nothing is lost: the member stays away, and says why.

**Found** by an independent tester, a model.

**Showed** after one bit of the image had flipped. If `raft` is a mount, the member fails for good, as in 0.7.0. If it is a link to a volume, the member is rebuilt in a plain folder, and its next start waited for that volume.
That wait came with the fix of [curator 2](curator-2.md), and no release had it.

**Cause.** A disk is set aside by renaming `raft`. A mount cannot be renamed, and a link goes aside in place of its target.

**Fix.** A member that has set `raft` aside takes it out of the note of its volumes. It still runs on in the plain folder, as in 0.7.0.

**Left.** No fix was built for a mount. Moving the files one by one is not atomic, and a crash between them would leave part of a disk that could pass for a whole one.

**Test.** `no_volume_is_awaited_after_a_link_to_one_was_set_aside`, seen to fail. `a_damaged_disk_is_set_aside_although_it_is_a_mount` is expected to fail.

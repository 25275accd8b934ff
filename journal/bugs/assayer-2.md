# assayer 2: a late volume behind a bind mount is not awaited

Rank 2. Open. It is what the fix of [curator 2](curator-2.md) leaves.

**Found** by an independent tester, a model.

**Showed** with `data_dir` as a bind mount of a folder on the volume, as in a container. The volume was late, so an old copy beneath it was bound instead. All three hosts ran on such copies, the cluster halted, and the peer closed by force.

**Cause.** A folder counts as mounted if its device differs from its parent's. The note does not say which file system it was.

**Fix.** None was built. Device numbers, and the ids of some file systems, change at a boot. A mark in both the note and the folder could tell an older copy, but would also stop a folder that was put back on purpose.

**Test.** `a_bind_of_the_folder_beneath_a_volume_is_not_taken_for_that_volume` is expected to fail.

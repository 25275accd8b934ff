# assayer 2: a late volume behind a bind mount is not awaited

Rank 2. Fixed. It is what the fix of [curator 2](curator-2.md) leaves.

**Found** by an independent tester, a model.

**Showed** with `data_dir` as a bind mount of a folder on the volume, as in a container. The volume was late, so an old copy beneath it was bound instead. All three hosts ran on such copies, the cluster halted, and the peer closed by force.

**Cause.** A folder counts as mounted if its device differs from its parent's. The note does not say which file system it was.

**Fix.** The note also has the folder's path within its own file system, from `/proc/self/mountinfo`. A bind of `/mnt/disk/picket` is `/picket` on the volume, and `/mnt/disk/picket` beneath it.
A service waits while the path is the noted one with more in front. That path is the same after a boot, on a new disk in the old one's place, and after a restore.

| Rejected, without being built | Why |
|---|---|
| The device's number, or the file system's id | The first can change at a boot, and so can the second on some file systems |
| A mark in both the note and the folder | It would also stop a folder that was put back on purpose |
| Waiting at any change of the path | An orchestrator may give the same data a new path at each start |

**Cost.** A bind does not follow a later mount, so the container must be restarted, as the log says. Whoever moves the data from a volume's top into a folder, and binds that in the same place, must delete the note,
as after any move off a volume. So must whoever [replaces a whole volume by a folder](surveyor-2.md).

**A subvolume of btrfs** has its own name in its path, so what lay beneath it was not noticed. The note now also has the folder's inode and time of birth. A service waits if it finds files under any other path,
unless the folder is the same one. So an orchestrator's rename starts, and so does an empty folder or a restore in place. Reading `subvol=` from the mount's options was rejected, as it would not cover a bind of a late bind.
0.8.0 ignores the new field. Nothing was run on btrfs: links stand for the binds.

Other data at the very same path is a restored disk, which [one host may have](core-19.md).

**Tests.** `a_bind_of_the_folder_beneath_a_volume_is_not_taken_for_that_volume` and `nor_is_the_folder_beneath_a_subvolume_taken_for_that` were expected failures. The second now has a file in its old copy.

# tenant-3: on a new, empty volume, a pod's node waits for ever

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** A pod got a new volume that is a folder on a larger disk. One service started, and the other logged that it waits for the volume. The log names the file to delete.

**Cause.** `crates/config/src/volume.rs` takes such a folder for a new disk only while it is empty, and the second service sees the files of the first.

**Suggested,** and not tried. Accept a volume that the other service's note already has. Accepting any folder without `node/` is unsafe, since an old folder beneath the mount may lack it too.

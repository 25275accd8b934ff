# tools 2: a disk of its own for `store/` or `node/` is not watched

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** Two such disks filled with no alert, and the store lost its quorum.

**Cause.** `duties/conditions.rs` and the migration's check measure only `data_dir`.

**No fix has been tried.** They could take the worse of the two folders.

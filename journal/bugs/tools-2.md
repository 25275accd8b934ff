# tools 2: a disk of its own for `store/` or `node/` is not watched

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Two such disks filled with no alert, and the store lost its quorum.

**Cause.** The instance and the migration measured only `data_dir`.

**Fix.** The instance takes the worst of `store/`, `node/` and `node/history/`. The migration measures `store/`.

**Test.** `two_full_disks_make_the_active_unhealthy_and_the_outage_outlives_its_epoch` mounts disks at `node/`. The migration's
part has no test.

**Cost.** None.

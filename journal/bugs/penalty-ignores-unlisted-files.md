# A penalty ignored HTLCs that were on the disk

Fixed before release.

**Found** by a model, which read the lookup and then tried it on a cluster converted from 0.6.0, with LND as the cheater.

**Showed.** With the manifest lost and written off, the cheater kept an HTLC of 77,000 sat, though all three hosts had its run. Two more cases had that cause:

- A backup copies the history, the node folds, and the backup then copies the store. `picket recover` skipped the segments of that fold.
- A run is lost, and the operator puts back older files that have some of its rows. After the write-off nothing read them, and the sweep deleted them.

**Cause.** A penalty reached folded history only through a manifest. 0.6.0 tried any file with the right number.

**Fix.** For each run or manifest that it cannot read, a penalty reads every run and segment on its own disk that overlaps it. The sweep keeps those where HTLCs are written off.

That left out [the other hosts' disks](unlisted-files-stay-on-one-host.md).

**Tests.** In `crates/history/tests/tables/penalty.rs`, each seen to fail: `the_runs_of_a_lost_manifest_…`, `a_backup_that_took_the_history_before_a_fold_…` and `the_files_that_a_written_off_run_was_made_from_…`.

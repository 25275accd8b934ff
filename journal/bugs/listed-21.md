# listed 21: writing off a lost manifest gave up sound runs

Rank 1. Fixed, unless six files and a run are all lost.

**Found** by a model's review of 0.7.0's design.

**Fix.** A host writes the manifest again: from its memory, from the spare copy that each host keeps outside `runs`, or by tiling its runs. It keeps the result only if that has the log's root.

**Left.** If all six files are lost and all hosts have restarted, the tiling fails once a run is archived, rewritten, written off or lost. The write-off then gives up the reports.
Penalties and [paid hashes](packs-5.md) are still read from the runs, since a row of another history does no harm there.

**Why reports cannot be.** A run has nothing that ties it to a history, and a store that was put back leaves runs of another one with the same labels. The log has one hash over all runs' roots, which cannot be checked with one missing.
So take two clusters with the same log, that have lost the same files. In one, a remaining run is the log's. In the other, a run of an abandoned history, with the same label, lies in its place. The node can verify
neither, and a report that takes the run is wrong in the second. Only the missing roots could part them, and a seventh copy of those, wherever it is kept, only moves the limit by one file. The log cannot hold them, since
they grow with the history.

**Cost.** One small file and two syncs for each fold.

**Tests.** `a_manifest_that_is_lost_alone_is_made_again_and_not_written_off`, `a_manifest_that_is_lost_with_a_run_costs_only_that_run` and `a_lost_manifest_makes_no_paid_hash_look_new`.
`a_lost_manifests_payments_are_still_found_in_its_runs`, which also loses the spare, is expected to fail.

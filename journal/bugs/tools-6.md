# tools 6: newest store folders, copied over old ones, are set aside, and the advice is `store init`

Rank 2. Fixed, unless the old folder has run further than the new one.

**Found** by an independent tester, a model.

**Showed** as three members that said "all three disks are empty" after `cp -a` over the old folders.

**Cause.** An old log file stayed beside the newest, which is a gap. The runbook did not say to move the old folder away.

**Fix.** The runbook now does. Disks that are set aside are kept, and beside one `store status` warns against `store init` (books
0).

`raft/synced` now also names the log's oldest and newest file, and a copy replaces it with the rest. If a disk does not open, and has files that its own log had deleted, it is tried once more without them.
They are put back if that fails too. 0.7.0 reads the count and ignores the rest.

**What is left, and why.** An old store that has run can have the higher file numbers, and a log file does not say which history it has. A later file than `synced` names may be that store's, or this log's own from just before a crash.
A wrong guess would serve a mixture of two histories, so no second try is made. Nor is one for a copy that 0.7.0 wrote last. A folder that is set aside loses nothing, since the copy's source is untouched.
`so_does_one_that_is_copied_over_a_folder_that_has_run_further` is expected to fail.

**Test.** `a_newer_folder_that_is_copied_over_an_older_one_opens`, which was expected to fail until then.

**Cost.** None.

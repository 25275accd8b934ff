# tools 6: newest store folders, copied over old ones, are set aside, and the advice is `store init`

Rank 2. Partly fixed.

**Found** by an independent tester, a model.

**Showed** as three members that said "all three disks are empty" after `cp -a` over the old folders.

**Cause.** An old log file stayed beside the newest, which is a gap. The runbook did not say to move the old folder away.

**Fix.** The runbook now does. Disks that are set aside are kept, and beside one `store status` warns against `store init` (books
0). Such a mixed folder is still set aside.

**Why that is left.** The old files could be ignored where the later ones lead on from the snapshot. But an old store that has run can have the higher file numbers, and a log file
does not say which history it has. A wrong guess would serve a mixture of two, while a folder that is set aside loses nothing: the copy's source is untouched.

**Test.** `a_newer_folder_that_is_copied_over_an_older_one_opens` is expected to fail. The script was not rerun.

**Cost.** None.

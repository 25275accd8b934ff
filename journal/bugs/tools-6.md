# tools 6: newest store folders, copied over old ones, are set aside, and the advice is `store init`

Rank 2. Partly fixed.

**Found** by an independent tester, a model.

**Showed** as three members that said "all three disks are empty" after `cp -a` over the old folders.

**Cause.** An old log file stayed beside the newest, which is a gap. The runbook did not say to move the old folder away.

**Fix.** The runbook now does. Disks that are set aside are kept, and beside one `store status` warns against `store init` (books
0). Such a mixed folder is still set aside.

**Test.** None of its own, and the script was not rerun.

**Cost.** None.

# An old backup could not restore a lost run

Fixed before release.

**Found** by a model, which compared the runbook with the code.

**Showed.** The segments of a lost run were put back, and it stayed lost if any later segment had been deleted. That is true of nearly every backup, including one from 0.6.0.

**Cause.** Folding again verified segments by their chain from the log's tip, and so needed them all.

**Fix.** It takes a step's hashes from the `segments` table. It still uses the chain if the manifest or that part of the table is lost, or the step has a segment that is written off.
An old backup can now take many steps, so they pause when the disk is short.

**Test.** `a_lost_run_is_folded_again_from_a_backup_that_lacks_the_later_segments`, seen to fail. The pause has no test.

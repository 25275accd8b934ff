# quota 5: read errors that pass in half a second set sound disks aside

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** on shared storage as three members that said "all three disks are empty", with their data in a folder that the runbook said
to delete.

**Cause.** One `EIO` counted as damage. Inside raft-engine's replay, it counted as a torn write, and the file was cut off there.

**Fix.** A read error is reported as `failed`, and retried. The disk is set aside only if the error lasts 3 s and the others have its data:
both are whole, or a whole one vouches for this member or has applied as far as the parent's floor (`member/unreadable.rs`). A read that
fails in a replay voids the replay, and a cut is made only after the log has passed its checks (`disk/findings.rs`).

**Test.** `a_read_error_is_not_damage` and `a_read_error_in_a_replay_voids_it_and_cuts_nothing_off`, seen to fail with the fix taken
out; `a_disk_that_cannot_be_read_is_set_aside_only_once_the_others_have_its_data`, seen to fail on 0.5.0. Both cases of the script are
right. No test has a lasting error within a pact, or one that first shows while the rest of a slow disk is read.

**Cost.** A disk with a bad sector is rebuilt 3 s later than before.

# ops 7: one old disk displaces the two newest

Rank 1. Partly fixed.

**Found** by an independent tester, a model.

**Showed** as two current disks in `store/damaged`, which the runbook said to delete, and an old store that called itself healthy.

**Cause.** A refused store goes on electing, so its term passed the newest disks'. Each member that the leader contradicted then
set itself aside. Two old disks could likewise outvote the newest by their checksums.

**Fix.** Without an override, a contradicted member stops, with its log as it is, and `store status` names both hosts. It goes on
when the other returns with another disk. A member is outvoted only while all three logs end in the present term. The runbook says
how to put the newest data back, and when a copy may be deleted.

**Test.** `one_old_disk_does_not_displace_the_two_newest` and `two_old_disks_do_not_outvote_the_newest`, which fail with the
switches `leader_decides_fork` and `majority_decides_fork`. The script is right.

**Cost.** An old disk that has run, beside two current ones, can need an operator where it was rebuilt alone.

**Open.** If the old store has grown past the newest disks, and its log no longer reaches back to the fork, the leader sends a
snapshot, and nothing in it tells a fork from a lag. `an_old_store_that_has_outgrown_the_newest_disk_does_not_overwrite_it` shows
that, and is expected to fail. A fix needs the store to record where each term began. The runbook has every folder copied first.

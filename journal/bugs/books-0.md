# books 0: short of memory or threads, a member calls its sound disk damaged, and then deletes it

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as "raft/log has a gap" on sound disks at a start under a limit. The empty disk failed in the same way and replaced the
first in `store/damaged`. One run destroyed all three copies.

**Cause.** Any panic of raft-engine at opening was taken for a gap, and it also panics when it cannot make its threads. Only the last
disk that was set aside was kept.

**Fix.** Only raft-engine's two texts for a gap are damage; any other panic is an error, which is retried. Each disk that is set aside
goes to a numbered folder of its own under `store/damaged`, and nothing deletes one. A member that has set a disk aside no longer
advises `store init` when all three are empty.

**Test.** `of_raft_engines_panics_only_a_gap_is_damage` and `every_disk_that_is_set_aside_is_kept`, both seen to fail with the fix
taken out. Both cases of the script are right.

**Cost.** Disks that are set aside take room until an operator deletes them. Damage that gave some other panic would leave the member
`failed` for an operator; flipping a bit in each byte of a small disk gave none.

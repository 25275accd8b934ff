# ops 7: one old disk displaces the two newest

Rank 1. Fixed, for disks that a later release than 0.5.0 has written.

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

**Snapshots.** If the old store had grown past the newest disk, its leader sent a snapshot, and nothing in it told a fork from a lag. Recording where each
term began would not have been enough: two starts from one copy elect in the same term at the same index, and a second tester, a model, had two old disks outvote the
newest in that way. So each leader first records its *reign*: the term, its process's random number, and the last write before it (`lineage.rs`).
- A snapshot must have the member's last reign, as far as its last write. A member that is loading keeps the snapshot until it can tell.
- An append names the leader of the entry that it follows.
- Reports carry a checksum of the reigns. A follower whose own differs stops, and such members outvote nobody.

`an_old_store_that_has_outgrown_the_newest_disk_does_not_overwrite_it`, which was expected to fail, passes, and so do the two `old_disks_from_a_clean_stop_*`.
`model::forks` tries the production rule on every pair of histories of up to nine entries. It found that a snapshot can end on a leader's empty first entry, before its
record. Each of six rules, removed, fails one of these. The rule for appends is checked on the production members only.

That costs one entry for each election, 12 kB of the store, and up to 20 bytes a frame. A member that has missed over 256 leaders sets its disk aside. A disk with no
reign, which 0.5.0 wrote last, takes any snapshot as before, or every upgrade could set a disk aside. A member that is still loading can append another history's entries before it stops.
One that needs a snapshot helps no commit until it has loaded: [votes 2](votes-2.md).

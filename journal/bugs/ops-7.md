# ops 7: one old disk displaces the two newest

Rank 1. Fixed.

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

That costs one entry for each election, 12 kB of the store, and up to 20 bytes a frame.

**Disks that 0.5.0 wrote last** have no reign, and at first took any snapshot. Setting each aside would have raised an alert in ordinary upgrades. But the node's log
names its own history: a holder is a random number, and the takeover records say where each epoch ended. So a member also judges a snapshot as an instance judges a
store by its mark (`crates/store/src/descent.rs`). If the snapshot's log lacks its head or its halt, it stops. If neither the log nor the reigns can tell, the disk is set aside, and so kept.
`a_snapshot_replaces_a_disk_of_0_5_0_only_if_it_has_all_of_its_log` opens disks that the real 0.5.0 wrote, and ends with "it is overwritten" without this. `no_reign_is_kept` fails the simulated case.

**Two leads, by reading.**
- *A member that is loading appended another history's entries.* True (`signatures_unread`). It then ended in that history's reign, so a later snapshot passed for its descendant. Each write
  now names the leader that appended it ([votes 2](votes-2.md)), and a snapshot must have all of the member's reigns, not only the last (`last_reign_tells`). An append is also refused if
  its leader names an author for entries that here have none.
- *A member that missed over 256 leaders set a sound disk aside.* True, and it kept the disk. The log's 256 takeovers now decide, so it takes over 256 of both.

**What no disk can tell.** Entries can still be appended to another history if both have the same term at the same index and 0.5.0 led both, or if the part of the log that has been read holds no
write of that term. The node's writes all compare the head, so they do not apply there, and the checksums then stop the member or set it aside. By reading, such a disk could take a snapshot unchecked if it
restarted slowly before that. A member's last write, before it hears that this has committed, is replaced as in any Raft.

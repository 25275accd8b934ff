# vault 2: in mid-upgrade, a member that needs a snapshot still reads its old disk first

Rank 2. Open. It is what the fix of [votes 2](votes-2.md) leaves, and a cost of that of [ops 7](ops-7.md).

**Found** by an independent tester, a model.

**Showed.** A member that had missed 34 MB of log returned upgraded, on a disk that reads 10 MB/s, and another host died 2 s later. Nothing committed for 8 to 9 s with a store of 150 MB,
and for 11 to 12 s in two random runs. Nothing was lost. There was no pause with all hosts on 0.5.0, or all upgraded before.

**Cause.** `descent_by_last_write` in `consensus/src/member/forks.rs` needs a write that names its leader, and 0.5.0 writes none. Until the disk is read, nothing shows that the snapshot has its history.

**Fix.** None that is safe is known. Votes 2 lists those that were rejected. Each takes or acknowledges the snapshot before it is judged, which is ops 7 again. Here the end of the log holds only terms and
indexes, which two histories can share, and what tells them apart is in the unread state. So no rule that reads only that end can do it.

**Test.** `a_member_with_a_disk_of_0_5_0_that_needs_an_image_helps_to_commit_while_it_reads_its_disk` is expected to fail. With a quick disk the same steps pass.

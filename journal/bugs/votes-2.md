# votes 2: a member that needs a snapshot is of no use until it has read its old disk

Rank 2. Fixed. The fix of [ops 7](ops-7.md) caused it.

**Found** by an independent tester, a model.

**Showed.** A host with a store of 143 MB, on a disk that reads 10 MB/s, was stopped while over 32 MB were written. It returned, and 5 s later another host died.
No write committed for 19.2 and 19.6 s. Before that fix, or with no snapshot needed, there was no pause. The time grows with the store. Nothing is lost, and it ends by itself.

**Cause.** A snapshot must replace no history that it lacks. The member's last reign and last write are in its state, which it has only after loading. Until then
`handle_part` kept the snapshot in `early_image`, and the member could acknowledge none of the entries that follow it.

**Rejected.** Each quick way gives up the rule of ops 7, which is of rank 1.
- Taking the snapshot at once overwrites the newest disk, if the leader is an old store that has outgrown it.
- Acknowledging first and judging later lets that leader commit with the help of the one member that could have stopped it.
- The end of the log need hold no reign, and a term and an index do not tell a fork from a lag.

**Fix.** A leader puts its random number after each write that it appends. 0.5.0 keeps those 8 bytes and reads past them. So the last committed write in the end of the log gives
a term, a leader and an index, and a snapshot whose reigns have that write is taken at once. Any other waits as before: the end of the log is used only to accept. A note beside the hard
state was considered, but needs a second path through the disk, and 0.5.0 would drop it.

**Test.** `loading::a_member_that_needs_an_image_helps_to_commit_while_it_reads_its_disk`, which was expected to fail, passes. `model::forks` checks the rule on every pair of short histories.
The tester's script is gone, and the pause was not timed again on real disks.

**Cost.** 8 bytes a write. A member whose last write is from before all three were upgraded still reads its disk first, since a leader of 0.5.0 may have come between two reigns unrecorded.

# votes 2: a member that needs a snapshot is of no use until it has read its old disk

Rank 2. Open. The fix of [ops 7](ops-7.md) caused it.

**Found** by an independent tester, a model.

**Showed.** A host with a store of 143 MB, on a disk that reads 10 MB/s, was stopped while over 32 MB were written. It returned, and 5 s later another host died.
No write committed for 19.2 and 19.6 s. Before that fix, or with no snapshot needed, there was no pause. The time grows with the store. Nothing is lost, and it ends by itself.

**Cause.** A snapshot must replace no history that it lacks. The member's last reign and last write are in its state, which it has only after loading. Until then
`handle_part` keeps the snapshot in `early_image`, and the member can acknowledge none of the entries that follow it.

**Why it is left.** Each quick way gives up the rule of ops 7, which is of rank 1.
- Taking the snapshot at once overwrites the newest disk, if the leader is an old store that has outgrown it.
- Acknowledging first and judging later lets that leader commit with the help of the one member that could have stopped it.
- The end of the log need hold no reign, and a term and an index do not tell a fork from a lag.

**What might work.** Keep the last reign and the last write where the reader of the log's end finds them. That changes what is on disk: 0.5.0 must still read it, and
a note that 0.5.0 has since written past must not be believed. It has not been tried.

**Test.** `loading::a_member_that_needs_an_image_helps_to_commit_while_it_reads_its_disk` is expected to fail. Its neighbour, with a disk that has been read in time, passes.

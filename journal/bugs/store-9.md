# store 9: a hung member hoards snapshots, and a slow one never catches up

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as memory that grew by one store every 20 s, and a new disk that was sent seven snapshots.

**Cause.** The leader gave a snapshot up after 20 s, even while its receiver was syncing it.

**Fix.** The leader waits while the receiver reports that snapshot as the end of its log. A member takes no part of another while
one is unsynced.

**Test.** `a_member_whose_disk_takes_long_over_an_image_is_sent_no_other`, seen to fail without the fix. Both scripts need a machine that is not busy, since their load is one command after another, each of
which takes as long with 0.5.0. That of the hung disk was right at a load average of 50. That of the slow disk made only 0.5 to 0.9 MB/s of the 1 that it needs, so a copy wrote 2.1 MB/s by refused calls: the member voted again after 58 s, which is right.
The receiver's guard has no test of its own.

**Cost.** The leader keeps up to 256 MB of log in memory for that member meanwhile.

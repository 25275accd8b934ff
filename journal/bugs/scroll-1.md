# scroll 1: the same eight segments are handed to a store member for ever

Rank 3. Fixed. It came from the fix of [reign 4](reign-4.md).

**Found** by an independent tester, a model, by reading.

**Showed** in a unit test only. The active's history disk takes nothing, one other instance is away beside a member that takes segments, and the third host takes none.
Three rounds sent that member 24 segments. Nothing is lost, and with one copy nothing may leave the log. But the traffic and the syncs never end, and that member may be needed for every commit.

**Cause.** Each round in `duties/saving.rs` handed segments over before it knew whether a second host could hold them.

**Fix.** If no instance holds a segment, both members are needed. The round then ends at the first host that takes none, and the next round begins with that host.
Such a round could let nothing go before, either.

**Not taken.** Remembering what a member has taken would count a disk that has been replaced since.

**Test.** `a_member_is_not_handed_the_same_segments_again_while_no_second_host_takes_any`, seen to fail.

**Cost.** None.

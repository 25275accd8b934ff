# store 2: on a slow link, with a host gone, a rebuild never ends

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as 80 elections and 635 MB sent for a store of 12 MB.

**Cause.** Heartbeats waited behind the parts of the snapshot, so the leader stepped down and began again.

**Fix.** While a snapshot makes progress, a part in 3 s, its receiver's reports count as hearing a follower.

**Test.** `an_image_passes_a_slow_link_while_a_host_is_gone`, on a simulated link of limited bandwidth; seen to fail without the
fix. The script is right.

**Cost.** None known.

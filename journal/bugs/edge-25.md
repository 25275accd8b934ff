# edge 25: strangers can block all other strangers' openings for 2,016 blocks

Rank 3. Open.

**Found** by reading, by a model.

**Why it stays.** Node ids are free, and until it confirms an honest opening looks like a false one. Forgetting the oldest would let the same strangers make
the node forget a channel that is then funded. No fix has been tried. Channel peers keep their places, and `channels.allow_peers` shuts strangers out.

**Test.** `strangers_that_fund_nothing_leave_room_for_another_stranger` is expected to fail.

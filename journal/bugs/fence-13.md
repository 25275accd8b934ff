# fence 13: the floating address is not announced again when the uplink returns

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A router that was away during a takeover sent to the old host for 58 s after its return.

**Cause.** There were seven announcements, in 81 s, and no more.

**Fix.** The holder announces the address every second, through its gate.

**Test.** `a_neighbour_that_missed_the_announcements_is_always_told_again`, which failed without the fix.

**Cost.** One broadcast a second.

# branch 4: a rebuilt host's list hid a closed channel from recovery

Rank 1. Fixed for lists that are written from now on.

**Found** by a tester, a model, on 0.7.0. A channel closed before its confirmations, and a host was rebuilt during its delay. With that host's list, recovery said "never funded", and left 1,098,778 sat.

**Cause.** A channel with no short id was listed from the present tip, which is after its close.

**Fix.** A closed one is listed from 4,132 blocks earlier: the longest HTLC, the longest delay, and the 100 blocks until a close is final. The exact height was not taken, since a
checkpoint can give the tip before the close.

**Test.** `a_channel_that_closed_unconfirmed_is_listed_from_before_its_close`.

**Cost.** While such a channel is listed, a recovery may need up to a month of blocks from before the first channel.

# sweep 7, branch 4 and 10: a channel that closes before its confirmations never learns its place

Ranks 3, 1 and 3. Fixed.

**Found** by two testers, both models. A swept zero-conf channel still filled the bound. A rebuilt `channels.json` had a height after the close, so recovery
missed 1,098,778 sat. And such a channel was listed as `0x0x0`.

**Cause.** A closed channel ignored its funding's confirmation.

**Fix.** It logs the place like an open one, and is listed by it.

**Test.** `a_channel_that_has_closed_frees_the_bound_once_its_funding_confirms`.

**Cost.** None.

# api 4 = books 13: sixteen waiting calls block the whole API

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 48 dials to absent peers held every command for 86 s, and the acceptor was bypassed.

**Cause.** All calls shared 16 blocking threads.

**Fix.** Reads, changes and waits for peers each have threads of their own. The acceptor, the metrics and `handover` wait in none
of those queues.

**Test.** `dials_that_wait_hold_up_no_other_call` failed with the fix taken out. Both scripts are right.

**Cost.** Up to 256 threads, mostly asleep. Past 128, dials and openings wait for each other.

# reign 2: on a quiet node, a fault that follows the lease defeats the back-off

Rank 3. Fixed. The fix of [votes 1](votes-1.md) caused it, and no release had it.

**Found.** By an independent tester, a model.

**Showed.** A firewall let no new connection out from the floating address. Peers stayed connected, and paid once a second.
Handovers came after 4, 8, 12, 25 and 45 s, in place of 4, 60 and 120 s. With 20 payments a second the back-off held.

**Cause.** A test's reach counts a message on a live connection as one peer. So a test with a message, and a later one without, looked
like a new loss of the peers.

**Fix.** Only peers that answered a new connection show that the active once did better.

**Test.** `a_quiet_moment_does_not_make_a_fault_that_follows_the_lease_new`, which failed first.
The tester's case passes on the real programs.

**Cost.** An active that could dial no peer in its turn, and then loses its live connections too, waits out the hold.

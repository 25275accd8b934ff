# Starved peers took their own delay for the node's silence

A bug in the lab, and none in the node. Fixed.

**Found** by a tester, a model, that opened 13,000 channels on two cores. Two runs closed 68 and 12 unfunded channels with "the peer has lost updates".
In the second, all 12 peers had hung up with the node's bytes unread. Each had a silence timeout of 5 s.

**Cause.** A thread fires its timers without looking at its sockets again. If it was late by most of a timeout, the timer found that nothing had been heard.
The ping could be as late, or not sent at all, so that the node had nothing to answer.

**Fix.** The timer reads the socket first, and the deadline moves by as much as the ping was late. A peer that is on time hangs up when it did before.

**Test.** `a_peer_that_gets_no_time_does_not_take_that_for_the_nodes_silence` stops a peer's thread for longer than its timeout. It fails without the fix, and passes with either half of it.
The set-up of 13,000 channels was not run again.

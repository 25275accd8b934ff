# hops 1: a peer that hangs up on a parked instance is awaited for only 15 s

Rank 3. Fixed.

**Found** as a lead of a tester's, a model, and reproduced in `crates/router`.

**Cause.** Only a break that the node made itself got the long wait.

**Fix.** So does a connection that lived through a parking and is found ended within 15 s of it.

**Test.** `a_peer_that_hung_up_while_the_node_was_parked_is_awaited_as_after_a_takeover`, seen to fail.

**Cost.** A peer that leaves for good just then holds payments for 90 s.

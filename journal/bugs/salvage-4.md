# salvage-4: Core Lightning does not close a refuted channel that moved in

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Our balance stayed locked, and `picket status` exited 0.

**Cause.** The peer only warns of the old `channel_reestablish`, and drops the `error` behind it. LND closes only on the first.

**Fix.** Every other connection gets the error alone, and the node hangs up on that warning. A first attempt lacked the hang-up, and the real peer stayed on the first connection.

**Test.** `its_peer_gets_the_old_state_on_one_connection_and_a_bare_error_on_the_next`.

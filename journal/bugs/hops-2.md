# hops 2: no stall check for a peer that revokes and never signs, or never answers `shutdown`

Rank 3. Fixed.

**Found** as a lead of a tester's, a model, and reproduced in `crates/router`.

**Cause.** Only a missing revocation was counted.

**Fix.** The channel says what its peer owes, and all three are counted alike. A signature for a fee rate alone is left out, since a close has its own wait for that.

**Test.** `a_peer_that_revokes_and_never_signs_is_offered_no_more_and_gets_a_new_connection` and
`a_peer_that_never_answers_shutdown_gets_a_new_connection`, seen to fail.

**Cost.** Such a peer's other channels reconnect after two minutes, and then ever more rarely.

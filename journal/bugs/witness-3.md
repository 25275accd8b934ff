# witness-3: a raise of a simple close was never offered

Rank 3. Fixed.

**Found** by a tester, a model. Core Lightning hung up on our last `commitment_signed`, and offered a close. A later `close --fee-rate 30`
succeeded, and the close stayed under 2 sat/vB.

**Cause.** A closed channel went on with its close only for a peer that had missed nothing.

**Fix.** After a simple close it does so whatever the peer has missed. The balances are final, and no update is sent again.

**Test.** `a_raise_is_offered_to_a_peer_that_has_missed_our_last_revocation` in `crates/router`.

**Cost.** None.

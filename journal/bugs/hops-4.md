# hops 4: a forward that was never offered is listed as `on-chain`

Rank 3. Fixed.

**Found** as a lead of a tester's, a model, and reproduced in `crates/router`. The tester's run was not repeated, so its case may be another:
an offer that is signed and never reaches the peer is rightly listed so.

**Cause.** An HTLC that neared its expiry while it waited for room, with its next channel gone, was taken for one that the chain had not decided.

**Fix.** One that has not been routed is listed as `closed`.

**Test.** `a_forward_that_expires_before_it_is_routed_is_not_listed_as_ended_on_chain`, seen to fail.

**Cost.** None.

# resume 2: a close by Core Lightning never ends if our `update_fee` crosses its `shutdown`

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Each side waited for the other, until Core Lightning force-closed at its timeout.

**Cause.** As funder the node proposed only once both commitments had the new rate. Core Lightning signs nothing after
its `shutdown`.

**Fix.** The node proposes anyway 10 s after the peer's revocation. It cannot do so at once: LDK force-closes on a
proposal that comes while it has a fee update pending.

**Test.** `a_close_is_proposed_although_our_fee_update_crossed_the_peers_shutdown`, in `crates/router`. It failed
without the fix.

**Cost.** None.

# curator 3: a payment that waited for an absent peer at a power loss had no alert, and could not be ended

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Cause.** The alert and `picket end-payment` covered an unoffered attempt only once its own channel was out of doubt, or had closed. With no HTLC, no deadline ended it either.

**Fix.** Both cover every payment that only a doubt keeps in flight. The node by itself still ends no attempt that a lost state may have offered.

**Test.** `one_that_waits_for_an_absent_peer_raises_the_alert_and_can_be_ended`, seen to fail.

**Cost.** None.

# sweep 4, calls 7: `settled_balance` is 0 for closes that paid us

Rank 2. Fixed.

**Found** by two testers, both models, for a close to an outside address and for the event of a close by the peer.

**Cause.** It was what had reached the wallet so far.

**Fix.** The output to the chosen address counts, and the event counts our balance before it is swept. The books never read that figure, so no field was added.
Closes that were final before the upgrade keep their 0.

**Test.** `a_close_to_an_outside_address_has_settled_what_it_paid_there`, `the_event_of_a_close_counts_a_balance_that_is_not_swept_yet`.

**Cost.** None.

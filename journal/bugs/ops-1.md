# ops-1: `recover close-all` leaves behind HTLCs that the node had won on chain

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** It said "Done" with 2,000,000 sat unspent.

**Cause.** It followed only spends of the funding output.

**Fix.** Any spend of a commitment is searched for outputs with that commitment's delayed script.

**Test.** `the_outputs_of_our_htlc_transactions_are_swept_after_their_delay` was seen to fail with the fix taken out.
The tester's script is now right.

**Cost.** None. An HTLC transaction that confirms only after "Done" needs another run.

# mover 8: an imported inbound surcharge was charged

Rank 3. Partly fixed.

**Found** by a tester, a model, on 0.7.0. A forward cost 96,100 msat in place of 1,100, and `picket fees` then refused changes for values that the operator had not given.

**Cause.** LND's terms were taken as they came.

**Fix.** `prove` brings the inbound fee, the rate and the expiry delta into Picket's ranges, and names each change.

**A failed attempt.** The changed terms first passed for those that LND had announced, so payers never heard of them, and went on paying the surcharge.

**Left.** The node no longer asks for the surcharge, but LND still paid it in the tester's script. By reading, our update leaves out an inbound fee of zero, so LND keeps the one that it knew. No test shows that.

**Test.** `terms_that_no_operator_could_set_are_brought_into_range_and_named`.

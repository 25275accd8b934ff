# mover 8: an imported inbound surcharge was charged

Rank 3. Fixed.

**Found** by a tester, a model, on 0.7.0. A forward cost 96,100 msat in place of 1,100, and `picket fees` then refused changes for values that the operator had not given.

**Cause.** LND's terms were taken as they came.

**Fix.** `prove` brings the inbound fee, the rate and the expiry delta into Picket's ranges, and names each change.

**A failed attempt.** The changed terms first passed for those that LND had announced, so payers never heard of them, and went on paying the surcharge.

**A second cause.** Our update left out an inbound fee of zero, and LND's cache of the graph then keeps the last one that it heard. So LND went on paying the surcharge.
On any node, it would also go on taking a discount that had ended, and be refused. Every update now has the record.

**Test.** `terms_that_no_operator_could_set_are_brought_into_range_and_named` and `the_end_of_a_discount_is_announced_as_a_fee_of_zero`.

**Cost.** 12 bytes in each `channel_update`.

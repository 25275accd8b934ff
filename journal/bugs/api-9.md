# api 9: a route within the fee limit is not found behind an inbound discount

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A route that cost 0.932 sat was not found under a limit of 5.

**Cause.** The limit was tested on a node's outbound fee, before the next step took off its inbound discount.

**Fix.** It is tested on the HTLC that crosses each channel.

**Test.** `an_inbound_discount_brings_a_route_within_the_fee_limit` fails without the fix.

**Cost.** A search goes one hop further before the limit stops it.

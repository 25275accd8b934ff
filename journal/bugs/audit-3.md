# audit-3: the address that worked is not tried first

Rank 3. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** Peers that had once been down were later dialled at three dead addresses first, for 10 s.

**Cause.** The place in the list of addresses was kept for good.

**Fix.** It is reset by a connection that lasts, and by the end of our own outage.

**Test.** `the_first_address_is_tried_first_again_after_a_connection_or_our_own_outage` fails without it.

**Cost.** None.

# branch 9: a public channel gets no hint before it is announced

Rank 3. Fixed.

**Found** by a tester, a model. A stranger could pay over a small zero-conf channel with two confirmations, and found no route with three.

**Cause.** The hint ended once the channel had a short id. **Fix.** It lasts until the sixth confirmation.

**Test.** `an_invoice_names_a_public_channel_until_it_can_be_announced`.

# branch 9: a public channel gets no hint before it is announced

Rank 3. Open.

**Found** by a tester, a model. A stranger could pay over a small zero-conf channel with two confirmations, and found no route with three.

**Cause.** The hint ended once the channel had a short id.

**A failed attempt.** Hinting every public channel until its sixth confirmation broke `an_invoice_names_private_channels_on_request_and_a_bad_one_is_refused`, which allows no hint for one. It was undone.
The hint should go by whether the channel is announced.

**Test.** `an_invoice_names_a_public_channel_until_it_can_be_announced` is expected to fail.

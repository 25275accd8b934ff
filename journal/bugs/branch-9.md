# branch 9: a public channel gets no hint before it is announced

Rank 3. Fixed.

**Found** by a tester, a model. A stranger could pay over a small zero-conf channel with two confirmations, and found no route with three.

**Cause.** The hint ended once the channel had a short id.

**A failed attempt.** Hinting every public channel until its sixth confirmation broke `an_invoice_names_private_channels_on_request_and_a_bad_one_is_refused`, which allows no hint for one. It was undone.

**Fix.** A channel gets a hint until it is announced. That test's public channel was not yet announced, so the test asked for the bug. It now requires both hints first, and only the
private channel's once the other is announced.

**Test.** `an_invoice_names_a_public_channel_until_it_can_be_announced` was expected to fail, and now passes.

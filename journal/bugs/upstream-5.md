# upstream 5: a payment to the node may have any expiry

Rank 2. Fixed.

**Found** by a tester, a model, from reports about LND and Eclair.

**Showed.** An HTLC that expired 400,000,000 blocks ahead settled an invoice. Its payer took the preimage and left, and nothing closed the channel to collect it.

**Cause.** A part's expiry had only a lower bound, and every deadline counts back from the expiry.

**Fix.** A part may expire `fees.max_expiry` blocks ahead, or 1,008 past its invoice's own blocks if that is more, since payers pad the last hop. The bound waits for a fresh tip.

**Test.** `a_payment_to_the_node_that_expires_too_far_ahead_is_refused`.

**Cost.** None.

# A dust part of our own payment had no `payment` line

Rank 2. Fixed. 0.6.0 has it.

**Found** by a model, in a record of payments in parts under faults. A part of 183,001 msat was fulfilled just before the peer closed by force. The payment succeeded, and the
books showed that part as `dust`. The totals agreed.

**Cause.** A preimage ends the attempt at once, but the payment was booked only if the HTLC itself ended as fulfilled. The chain fails an HTLC that has no output, or that the payee never claims.

**Fix.** Forwards already had the rule: what was collected is booked, however its HTLC ends. Own attempts now share it, across takeovers too.

**Test,** seen to fail: `a_payment_that_a_close_cuts_off_is_booked_if_it_succeeded_although_the_chain_fails_its_htlc`.

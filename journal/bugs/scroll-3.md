# scroll 3: `pay` judges an invoice's expiry by a clock that is outvoted

Rank 3. Fixed. It is what the fix of [books 14](books-14.md) left.

**Found** by a tester, a model, by reading.

**Showed** in a test of the API only. An active whose clock was an hour slow began to pay an expired invoice. With a fast one it would refuse good invoices.

**Cause.** `SendPaymentV2` read the host's own clock.

**Fix.** It reads the one that the hosts agree on, which also dates the node's own invoices.

**Test.** `an_outvoted_clock_does_not_decide_whether_an_invoice_has_expired`, seen to fail.

**Cost.** None.

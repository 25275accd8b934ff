# calls 8: unread streams of invoices take 1.2 GB

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 2,000 unread subscriptions from index 1 did so with the read-only token.

**Cause.** Each held a batch of 1,000.

**Fix.** Sixteen streams may hold such a batch, and the others one of 16. Small batches for all would make a long catch-up slow, since each reads the
history from its end.

**Test.** `only_a_few_unread_streams_hold_a_large_batch_of_invoices`.

**Cost.** Beside sixteen stalled streams, others catch up slowly.

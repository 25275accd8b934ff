# load 2: a clock that is ahead for 2 s cancels open invoices

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** The active's clock was stepped two hours ahead and back. Five invoices of one hour were `cancelled`, with 59 minutes left.

**Cause.** `review_invoices` logs a final cancellation on one reading of one host's wall clock.

**No fix has been tried.** Refusing a payment by the clock is reversible, so the cancellation could wait for the monotonic clock or for a second host.

**Test.** The one that says `known bug load 2` is expected to fail.

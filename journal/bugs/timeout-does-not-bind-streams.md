# A close, an opening or a payment starts after its macaroon's timeout

Rank 1, as part of [edge 24](edge-24.md). Fixed.

**Found** by a tester, a model, as a lead from reading.

**Showed** in a test: `CloseChannel` took effect after its `time-before` had passed. Behind an HTTP/2 proxy, that caveat is a caller's only deadline.

**Cause.** `lncli` waits on these streams for longer than its timeout, so the caveat was dropped as the call came in. That also dropped it from the consent.

**Fix.** It is dropped only for the wait that follows the start.

**Test.** `no_close_or_payment_starts_after_the_timeout_of_its_macaroon`, seen to fail.

**Cost.** None.

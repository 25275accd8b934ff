# sentry 6: a close that waited paid an address that had since been disallowed

Rank 2. Fixed.

A tester, a model, found it on 0.9.0: `close --to` waited for an HTLC, the address was disallowed, and it got 14,940,000 sat 20 blocks later. [noted-21](noted-21.md) has the cause, the fix and the test.

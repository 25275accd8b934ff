# verify-6: a payment held on a dead zero-conf channel is settled

Rank 3. Fixed. A tester, a model, found it. [verify-1](verify-1.md) has the cause, the fix and the test.

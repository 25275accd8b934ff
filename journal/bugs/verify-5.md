# verify-5: reading blocks again fails younger channels' forwards

Rank 3. Fixed. A tester, a model, found it. [verify-1](verify-1.md) has the cause, the fix and the test.

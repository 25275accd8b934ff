# verify-2: a moved funding passes for sound a block later

Rank 2. Fixed. A tester, a model, found it. [verify-1](verify-1.md) has the cause, the fix and the test.

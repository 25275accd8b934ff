# verify-3: a channel without its funding is listed as active

Rank 2. Partly fixed. A tester, a model, found it. [verify-1](verify-1.md) has the cause, the fix and the test.

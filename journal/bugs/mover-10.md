# mover-10: new seal keys need no check

Rank 3. The answer is fixed. A tester, a model, found it. [setup-9](setup-9.md) has the cause, the fix and the test.

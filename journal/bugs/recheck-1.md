# recheck-1: an evicted close passes for one in the mempool

Rank 3. Fixed, with no test. A tester, a model, found it. [sweep-3](sweep-3.md) has the cause, the fix and the test.

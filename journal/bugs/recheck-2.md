# recheck-2: raised fundings spend the reserve

Rank 2. Fixed. A tester, a model, found it. [sweep-11](sweep-11.md) has the cause, the fix and the test.

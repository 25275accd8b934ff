# branch-8: the order of sources decides the branch

Rank 3. Fixed. A tester, a model, found it. [branch-3](branch-3.md) has the cause, the fix and the test.

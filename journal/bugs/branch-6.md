# branch-6: the ceiling counts a sweep twice

Rank 3. Fixed. A tester, a model, found it. [branch-5](branch-5.md) has the cause, the fix and the test.

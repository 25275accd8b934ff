# branch-10: a channel that closed early has no id

Rank 3. Fixed. A tester, a model, found it. [sweep-7](sweep-7.md) has the cause, the fix and the test.

# branch-7: the ceiling omits receipts over peers' zero-conf channels

Rank 3. Fixed. A tester, a model, found it. [branch-5](branch-5.md) has the cause, the fix and the test.

# bailiff 3: an undone move books its penalty as dust

Rank 3. Fixed. A tester, a model, found it. [bailiff 2](bailiff-2.md) has the cause, the fix and the test.

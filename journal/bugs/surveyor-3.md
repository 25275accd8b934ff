# surveyor-3: a payment that is in flight as a translated address moves takes up to 30 s

Rank 2. Open. A tester, a model, found it. [auditor-3](auditor-3.md) has the cause and the test.

# cashier-2: a fee update is sent again together with `channel_ready`

Rank 3. Open. A tester, a model, found it. [teller-6](teller-6.md) has the cause, and there is no test.

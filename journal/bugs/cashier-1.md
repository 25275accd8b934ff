# cashier-1: a successor's fee update follows `channel_ready` at once

Rank 3. Fixed. A tester, a model, found it. [teller-6](teller-6.md) has the cause and the test.

# steward 4: `ListChannels` reports a moved channel's balance as pushed

Rank 2. Open, not tried, and with no test.

**Found** by a tester, a model, on 0.7.0. The import keeps the balance with which a channel came in `Terms::pushed`, for the books, and the API shows that as `push_amount_sat`.

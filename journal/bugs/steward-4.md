# steward 4: `ListChannels` reports a moved channel's balance as pushed

Rank 2. Fixed.

**Found** by a tester, a model, on 0.7.0. The import keeps the balance with which a channel came in `Terms::pushed`, for the books, and the API shows that as `push_amount_sat`.

**Fix.** A moved channel shows no push. What LND's peer really pushed does not come along.

**Test.** `the_balance_with_which_a_channel_moved_in_is_not_shown_as_pushed`.

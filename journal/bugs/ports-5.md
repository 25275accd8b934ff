# ports 5: `picket wallet` drops money while a child raises a transaction that pays the wallet twice

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** Its columns lost 999,459 sat after a withdrawal to an own address was bumped, and 3,004,302 while a close that paid the peer's share to a deposit address was raised. The books stayed right.

**Cause.** A child spends one output of its parent, and both sums took it to replace all that the parent pays the wallet.

**Fix.** It replaces only the outputs that it spends.

**Test.** `a_raised_withdrawal_to_our_own_address_still_counts_as_unconfirmed`, and for the close
`a_child_holds_only_the_output_that_it_spends_of_a_close_that_pays_us_twice`. Both failed without the fix.

**Cost.** None.

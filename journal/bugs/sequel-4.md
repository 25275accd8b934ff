# sequel-4: the margin for raising a withdrawal was never spent

Rank 1. Fixed.

**Found** by a tester, a model. `wallet send --all` spent 80 coins, and fees rose to 100 sat/vB. Its child stopped at 85 sat/vB, and
four forwards of 600,000 sat were lost beside 1,500,000 sat of change.

**Cause.** The child had the stake of the first starved claim alone.

**Fix.** It has the stakes of all, and is not made if it cannot reach the estimate. A payment of more than 16 coins
[leaves the reserve in confirmed coins](../one-cover.md).

**Test.** `no_order_that_the_wallet_takes_leaves_an_htlc_without_a_coin` in `crates/chain`, and `a_payment_is_raised_for_claims_that_are_worth_that_only_together`.

**Cost.** Such a sweep leaves whole coins.

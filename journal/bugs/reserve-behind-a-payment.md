# The reserve waits behind a payment of many coins

Rank 1. Fixed for `wallet send --all` and `open max`. Open for an amount that is given.

**Found** by a model's review of the sweep, and shown in `crates/chain/tests/chain/withdrawals.rs`.

**Cause.** A payment's change counts for the reserve, but claims spend only confirmed coins. If the payment took them all, its change
must first pay for the whole payment at the going rate. The reserve of one channel did not cover that for 17 coins at 100 sat/vB, or
for 81 at 50, and an HTLC of 1,200,000 sat passed its deadline. It did for 17 coins at 50.

**Fix.** The most that the wallet can spare is less by what raising each coin past the fourth would cost at the reserve's rate. That
comes back as change, and a second sweep takes nearly all of it.

**Open.** A payment of a given amount may still spend every coin and leave just the reserve. It needs the same margin in
`shortfall_after`, for as long as any such payment is unconfirmed.

**A wrong guess:** the first test failed with any number of coins, because it never closed the channel.

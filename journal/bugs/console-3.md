# console 3: the page hides money in closes

Rank 2. Fixed.

**Found** by a tester, a model, on 0.8.0.

**Showed.** With 1,699,013 sat locked by a force close, the page said "0 sat of ours is in channels that cannot forward now".

**Cause.** The page summed the open channels by itself. Only `picket wallet` knew of the others.

**Fix.** Both take their figures from `crates/api/src/funds.rs` and from LND's three calls for balances. The page shows what is opening and what is closing, and counts a close until it has paid the wallet.

**Test.** `the_page_and_picket_wallet_agree_on_money_in_closes_change_and_leases`, in Chromium.

**Cost.** Each overview also reads the pending closes and the wallet's coins.

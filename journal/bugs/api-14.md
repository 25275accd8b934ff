# api 14: the read after a confirmed change shows the old balance

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** Half of the reads straight after `SendCoins` had the old total, and 17 of 331 after a payment.

**Cause.** The answer went out before the balance was recorded, or the kept view dropped.

**Fix.** Both now come first.

**Test.** The script is right. `the_read_after_a_payment_shows_the_new_balance` covers payments, but not withdrawals.

**Cost.** None.

# sweep 8: a `SendMany` with a small output to ourselves is not raised

Rank 3. Fixed.

**Found** by a tester, a model, on the real programs. Six of ten stayed at 2 sat/vB with the estimate at 20.

**Cause.** The first of the wallet's outputs was taken for the change.

**Fix.** The largest is, unless a child already spends another.

**Test.** `a_payment_is_raised_from_its_change_though_it_first_pays_the_wallet_a_little`.

**Cost.** None.

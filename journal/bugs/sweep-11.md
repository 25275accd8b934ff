# sweep 11: an opening with little change is not raised

Rank 3. Fixed.

**Found** by a tester, a model, on the real programs. With a full wallet, a funding paid 3.2 sat/vB after 40 blocks at 20.

**Cause.** The child's budget went by the change.

**Fix.** It goes by the channels' value too, as far as the wallet is above its reserve.

**Test.** `a_funding_with_little_change_is_raised_with_another_coin`.

**Cost.** None.

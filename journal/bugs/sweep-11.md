# sweep 11: an opening with little change is not raised

Rank 3. Fixed.

**Found** by a tester, a model, on the real programs. With a full wallet, a funding paid 3.2 sat/vB after 40 blocks at 20.

**Cause.** The child's budget went by the change.

**Fix.** It goes by the channels' value too, as far as the wallet is above its reserve. The first fix let each funding spend all of that, and a tester,
a model, took a wallet to half its reserve with four. They now share it. Its test then showed that the reserve could be a second old, so it is worked out afresh.

**Test.** `a_funding_with_little_change_is_raised_with_another_coin`, `fundings_that_are_raised_together_leave_the_reserve`.

**Cost.** None.

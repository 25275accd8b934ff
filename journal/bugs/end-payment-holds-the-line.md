# `end-payment` can hold up every other change

Rank 3. Fixed.

**Found** by a tester, a model, as a lead from reading. No real node was brought to show it.

**Cause.** The call waited without limit for another shard to end the attempt, and kept its turn even if its caller left. Closes and revocations wait for that turn.

**Fix.** It gives up after 5 s, and says that the change may still take effect.

**Test.** `a_payment_that_will_not_end_holds_up_no_other_change_for_long`, seen to fail.

**Cost.** None.

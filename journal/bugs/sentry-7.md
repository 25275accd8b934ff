# sentry-7: cheap withdrawals cost more than the spending limit

Rank 3. Fixed.

**Found** by a tester, a model. Withdrawals at 1 sat/vB, under an estimate of 50, cost 175,700 sat under a limit of 100,000.

**Cause.** Each was counted at the estimate, without the child that the node raises it with.

**Fix.** One that pays less than the estimate counts that child too.

**Test.** `a_cheap_withdrawal_counts_for_the_policy_with_the_child_that_will_raise_it` in `crates/chain`.

**Cost.** It counts even if the payment confirms with no child.

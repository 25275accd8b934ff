# chain 7: after a reorganisation, a close's child cancels a withdrawal

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a confirmed withdrawal of 5,000,000 sat whose address got nothing.

**Cause.** The child spent the output that the withdrawal spent, and the withdrawal counted among the attempts to replace.

**Fix.** No child is made of an output that a payment spends, and the check before logging refuses any transaction that replaces a
payment. An attempt that a reorganisation revives on a payment's coin is dropped.

**Test.** `the_child_of_a_cooperative_close_leaves_the_withdrawal_that_spends_it`, seen to fail on 0.5.0. The script is right.

**Cost.** Such a close is not raised, but through the withdrawal.

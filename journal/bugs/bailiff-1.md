# bailiff 1: one wrong output loses a whole batch that has confirmed

Rank 1. Fixed. It is what the fix of [an early funding](funding-broadcast-too-early.md) did not reach.

**Found** by a tester, a model, with bitcoind and LND.

**Showed.** An outside wallet took its fee out of one output of a batch, and broadcast it. Once that had confirmed, `picket fund` refused all of it, and the 8,000,000 sat
of the other channel were lost although its peer waited.

**Cause.** A transaction with a wrong output is refused whole, which is right only while it can be replaced.

**Fix.** In a block, each output counts by itself. `picket fund` then fails, and names the wrong ones.

**Test.** `a_wrong_output_of_a_funding_that_has_confirmed_does_not_cost_the_right_one`, seen to fail.

**Cost.** None. The wrong output is still lost, since its peer agreed to another amount.

# A funding's child leaves the reserve short

Rank 3. Fixed, and never released. It came with the fix of [sweep 11](sweep-11.md).

**Found** as a lead by a model, which once saw the reserve 6,466 sat short. That run's record is gone, so that this was its cause is a guess.

**Showed** on the simulated chain. A child paid no more than the wallet could spare, and left the reserve 4,955 sat short.

**Cause.** What it left of its coin was too small to count in full.

**Fix.** Its share is less that discount, 6,800 sat.

**Test.** `a_funding_that_is_raised_leaves_the_reserve_although_its_coin_then_counts_for_less`, seen to fail.

**Cost.** A child that pays from its own change can still take the wallet under the reserve, since that change pays for no claim until it confirms.

**A wrong guess.** A second lead was that such a child takes the last free coin, and an HTLC is then lost. It does take it. But a close that needs the coin replaces the
child with a split, and is in time: `the_last_coin_is_hurried_back_from_a_fundings_child_when_a_close_needs_it` passed with no change.

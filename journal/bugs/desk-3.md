# desk 3: a breached channel is forgotten while a gap hides its HTLC

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** A segment was put back 300 blocks after a cheat. The channel had been forgotten at 289, and its unspent HTLC of 500,051 sat was never taken.

**Cause.** The enforcer took a partial answer for the last word. Only its caller knew that the lookup was unfinished.

**Fix.** The enforcer keeps whether the answer had a gap. It resolves no close that has unexplained outputs behind one while any output above an anchor's value is unspent.

**Test.** `a_gap_in_the_history_spares_only_its_own_htlcs_and_only_while_it_lasts` now outlasts 288 blocks, and failed without the fix.

**Cost.** If the segment never returns and the cheat never spends that output, the channel stays listed as closing.

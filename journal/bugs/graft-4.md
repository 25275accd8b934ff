# After a splice out, our `channel_update` was invalid

Rank 2. Fixed after 0.9.0.

**Found** by two testers, both models; the other calls it clerk-3.

**Showed.** The operator's largest HTLC was above the new capacity, so LND dropped the update and found no route.

**Cause.** Only the default was capped at the capacity.

**Fix.** Both bounds are capped. The operator's figures are kept, and hold again if the channel grows.

**Test.** `a_largest_htlc_above_the_new_capacity_is_not_announced`.

**Cost.** None.

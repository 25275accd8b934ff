# A store that is put back by over a day needs a write-off

Open, at level 2. In 0.6.0 any older store found its segments.

**Shows.** Paying and reports fail until the history that was saved with that store is put back too, or its runs are written off. Forwarding and penalties do not wait for that.

**Cause.** Its manifest names runs that have been merged into larger ones and deleted. [The design](../age.md#a-store-that-is-put-back-by-more-than-a-day) weighs rolling forward and cutting back.

**Also weighed.** Payments could look up paid hashes in a newer manifest that covers the log's. But folding would still need the old runs, so the write-off would only come later.
Keeping replaced files for ever would store each row four times.

**Test.** `a_store_that_is_put_back_by_over_a_day_still_lists_its_forwards` is expected to fail.

# A recovery watched only 500 addresses for deposits

Rank 2. Fixed.

**Found** by a model that read the fix of [edge 18](edge-18.md).

**Cause.** The number of addresses for change was used for both kinds. A coin at a later address paid for no claim, so the command asked for a deposit, and an HTLC was lost if none came.
The coin itself was not lost. But the runbook's import has a `range` of 10,000, and only the operator's memory said whether that was enough.

**Fix.** It watches all that any copy had given out, and 10,000 more. It prints that number as the least `range`.

**Cost.** About two seconds at the start.

**Test.** `coins_count_at_each_address_that_a_copy_knows_of_and_at_later_ones`.

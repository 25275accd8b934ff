# books 10 = record 5: an exported line later changes from `receipt` to `rebalance`

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** An export between the two ends of a rebalance showed income.

**Cause.** A line was named a rebalance only once both ends were booked.

**Fix.** The paid invoice's entry, which is logged first, already says that the node paid it. The books go by that too.

**Test.** `the_first_end_of_a_rebalance_is_never_shown_as_a_receipt` failed with the fix taken out. Both scripts are right.

**Cost.** 32 bytes of memory for each rebalance.

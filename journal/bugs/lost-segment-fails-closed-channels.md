# A lost segment failed the list of closed channels

Fixed before release at level 1, and kept at level 2.

**Found** by a model, comparing with 0.6.0, which kept every close in the state.

**Cause.** The list read the history at both levels, though only level 2 moves final closes there. At level 1 its first call also waited for every segment to be read.

**Fix.** Level 1 reads no history for it. At level 2 the error stays: nothing says whether the lost segment held a close, and `ClosedChannels` has no field to mark
a list as partial, so a tool would take a short one for whole. Payments and invoices fail the same way. The list works again once the segment is back or written off.

**Test.** `a_lost_segment_fails_the_list_of_closes_only_if_it_could_hold_one`, seen to fail.

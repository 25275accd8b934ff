# books 2: after one segment is lost, no later one leaves the store

Rank 2. Partly fixed.

**Found.** By an independent tester, a model.

**Showed.** The store filled with segments, and every forward failed for good.

**Cause.** `held` was set only after a walk back to the first segment.

**Fix.** `held` covers just the segments that the log carries. A segment of which all three hosts say that they lack it raises
`PicketHistoryLost`, and no longer shuts the gates. Segments before it are still copied. Reports that begin after the gap work,
which assumes that the clock did not go back across it. A penalty uses every segment that exists, and asks again.

**Test.** `a_lost_segment_costs_only_what_needs_it` failed when a penalty's read stopped at the gap, and
`a_gap_in_the_history_spares_only_its_own_htlcs_and_only_while_it_lasts` when a partial answer was dropped. The script is right.

**Cost.** None.

**Left.** Until the file is restored, the books and the lists of payments fail, and no new own payment starts: the node cannot
tell whether it has paid that hash. No command accepts the loss.

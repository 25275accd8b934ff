# books 2: after one segment is lost, no later one leaves the store

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** The store filled with segments, and every forward failed for good.

**Cause.** `held` was set only after a walk back to the first segment.

**Fix.** `held` covers just the segments that the log carries. A segment of which all three hosts say that they lack it raises
`PicketHistoryLost`, and no longer shuts the gates. Segments before it are still copied. Reports that begin after the gap work,
which assumes that the clock did not go back across it. A penalty uses every segment that exists, and asks again.

**Test.** `a_lost_segment_costs_only_what_needs_it` failed when a penalty's read stopped at the gap, and
`a_gap_in_the_history_spares_only_its_own_htlcs_and_only_while_it_lasts` when a partial answer was dropped. The script is right.

**The way on.** `picket write-off-history` gives up the segments that all three hosts say they lack. Its record is an action, which
0.5.0 reads and passes over; it names the hash of the segment before the gap, and the amount that makes the books add up. From
then on only invoices made later, and the node's own, are paid. `after_a_write_off_the_books_add_up_and_nothing_is_paid_twice` and
`a_write_off_costs_only_the_lost_segments_and_outlasts_the_process` cover it. Opening the books anew was rejected: it would drop
every earlier line.

**Cost.** After a write-off, a payment to another node without an invoice is refused for good. A host with 0.5.0 still stops at the
gap.

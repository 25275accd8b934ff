# desk 1: undoing a block that was booked in a written-off segment breaks the books for good

Rank 2. Partly fixed: the operator can mend it, but the node does not by itself.

**Found** by an independent tester, a model.

**Showed** in 2 of 2 runs. A deposit of 1 BTC confirmed, its segment was lost and written off, and its block was replaced. The books then had the deposit twice,
`balance` and `export` failed, and a second write-off was refused.

**Cause.** `Books::of` finds no block to reverse. Its lines are only in the sum of the `lost-history` line.

**Fix.** A write-off can be repeated to book the difference, but only if the books are off and a block that they do not have was undone since the last one.

**Test.** `a_write_off_can_be_repeated_only_to_book_what_a_reorganisation_has_undone_of_it`, seen to fail. The tester's script is right.

**Cost.** Invoices from before the repeat are refused, as after any write-off. Another fault in the books would be booked away with it.

**Left.** The books are off until the repeat. The block's lines were in the lost segment alone, so the history cannot reverse them. Having the chain service book the
difference at each such block was not tried. `undoing_a_block_of_a_written_off_segment_reverses_its_lines` is expected to fail.

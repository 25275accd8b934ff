# tides 2: a repeated write-off is refused if a lost segment had undone the block already

Rank 3. Fixed, as far as [desk 1](desk-1.md) is.

**Found** by an independent tester, a model, on ea5fd93.

**Showed** after two reorganisations at one height, the first of them in a written-off segment. A deposit was reversed twice, and the write-off could not be repeated.

**Cause.** The books still had the first block, and so took the second for known.

**Fix.** Undoing any block from before the last write-off allows a repeat, if the books are off.

**Test.** `a_write_off_can_be_repeated_if_a_lost_segment_had_undone_the_block_already`, which failed without the fix.

**Cost.** None.

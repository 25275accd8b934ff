# desk 1: undoing a block that was booked in a written-off segment breaks the books for good

Rank 2. Fixed at format level 2.

**Found** by an independent tester, a model.

**Showed** in 2 of 2 runs. A deposit of 1 BTC confirmed, its segment was lost and written off, and its block was replaced. The books then had the deposit twice,
`balance` and `export` failed, and a second write-off was refused.

**Cause.** `Books::of` finds no block to reverse. Its lines are only in the sum of the `lost-history` line.

**First fix.** A write-off could be repeated to book the difference, but only if the books were off and a block that they do not have had been undone since the last one.
The books were off until the repeat, and another fault in them would have been booked away with it.

**Fix.** The chain's state keeps the lines of the 288 blocks that a reorganisation can reach, and logs their reversal itself. So undoing a block needs no history.

**Test.** `a_block_whose_booking_is_written_off_is_reversed_by_a_successor` in `crates/chain`, seen to fail. It undoes all 288 blocks.

**Left.** A block that was booked at level 1 has no lines in the state. The repeat stays for those.

# teller 5: reading an early funding's block again looks like a reorganisation

Rank 3. Open. The totals stay right. It is a cost of the fix of [sweep 10](sweep-10.md).

**Found** by a tester, a model, with LND, whose outside wallet broadcast before `picket fund`.

**Showed** in 3 of 3 runs. `RegisterBlockEpochNtfn` repeated blocks, and `GetTransactions` dropped a confirmed deposit for a moment. The export reversed each deposit of those blocks, and booked it again.

**Cause.** The node undoes those blocks in the state that clients read, and then connects them again.

**Narrowed** by the fix of [teller 7](teller-7.md), since most of that moment went on deriving addresses. The script then saw nothing go back in two runs, with 6 and with 100 blocks, where the older build repeated 31 blocks.
The race remains, and is longer when blocks are slow to fetch. The export always has the extra lines.

**Attempt.** Logging only the funding's place, as for an imported channel, undoes no block. Four of the five tests of early fundings then failed, since the books lacked the funding.
Its lines must be logged with its block, so that a reorganisation reverses them, and no record adds to an old block. A close since that block would need the same.

Hiding the old tips from each reader was not built. It would leave the export's lines, and must not hide a true reorganisation.

**Test.** `known_bug_reading_an_early_fundings_block_again_books_a_deposit_anew` is expected to fail. No test shows the race.

# teller 5: reading an early funding's block again looks like a reorganisation

Rank 3. Fixed from format level 4. The totals stayed right. It was a cost of the fix of [sweep 10](sweep-10.md).

**Found** by a tester, a model, with LND, whose outside wallet broadcast before `picket fund`.

**Showed** in 3 of 3 runs. `RegisterBlockEpochNtfn` repeated blocks, and `GetTransactions` dropped a confirmed deposit for a moment. The export reversed each deposit of those blocks, and booked it again.

**Cause.** The node undoes those blocks in the state that clients read, and then connects them again.

**Narrowed** by the fix of [teller 7](teller-7.md), since most of that moment went on deriving addresses. The script then saw nothing go back in two runs, with 6 and with 100 blocks, where the older build repeated 31 blocks.
The export still had the extra lines.

**First attempt.** Logging only the funding's place, as for an imported channel, undoes no block. Four of the five tests of early fundings then failed, since the books lacked the funding.
Its lines must be logged with its block, so that a reorganisation reverses them, and no record adds to an old block. A close since that block would need the same.

**Fix.** A new record, `Amended`, adds the funding's place and its lines to a block that is connected. The node first reads the blocks since then, without connecting them, to see that the output is unspent.
A successor starts that reading again.

**Left.** The blocks are still undone if the channel has closed before it was watched, or if the node's own wallet paid and a tool broadcast that early. Their other lines then really change:
a withdrawal becomes an opening, or a deposit a close.

**Test.** `an_early_funding_undoes_no_block_and_books_no_deposit_anew`, which was expected to fail, and `a_close_that_came_before_an_early_funding_was_watched_is_swept`.
`a_funding_that_confirms_before_it_is_handed_or_signed_for_opens_its_channel` reorganises an amended block.

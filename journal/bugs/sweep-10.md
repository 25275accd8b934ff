# sweep 10: `picket fund` says `opening`, and the node can neither open nor close the channel

Rank 1. Fixed.

**Found** by a tester, a model, with LND and bitcoind.

**Showed.** The outside wallet had broadcast, and a block came while the peer signed. The channel was in no list, and 5,000,000 sat stayed in its output.

**Cause.** The block was scanned before the channel was watched, so the transaction's own confirmation passed for a rival's.

**Fix.** If a watched channel's handed transaction has ended and its output was not seen, that block is fetched. If it holds the transaction, the node
undoes the blocks from there and reads them again. That follows from the log alone, so a successor does it too, for 288 blocks.

Logging only the place was rejected. It would miss a close before the watch, and a reorganisation would not reverse its lines in the books.

**Test.** `a_funding_that_confirms_before_it_is_handed_or_signed_for_opens_its_channel`.

**Cost.** The lines of those blocks are reversed and booked again, as in a reorganisation. [Teller 5](teller-5.md) ended that for most cases.

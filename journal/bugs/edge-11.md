# edge 11: an LND peer with many unused channels is slow to come back

Rank 2. No fix is possible on our side, as far as we know.

**Found** by a model that read the code and the journal.

**Showed.** After a reset, 10 to 15 s with 250 channels to one peer, and 133 s with 1,000. It was not run again.

**Cause.** BOLT 2 has both sides repeat `channel_ready` for a channel on which nothing has been signed, and LND reads 6 to 23 of them a second:
see [the trials](../other-implementations.md). No timer of ours is involved.

**Why it stays.** Leaving the message out breaks the protocol, and strands a peer that did miss it. Sending it behind other traffic might spare the peer's used channels,
but not those that are waited for, and was not tried. A resumed session repeats nothing, and a channel's first payment ends it for good.

**Test.** `a_reset_repeats_no_channel_ready_for_an_unused_channel` is expected to fail. It shows our part, as LND's pace needs LND.

# listed 11: a zero-conf channel still forwards after its funding was double-spent

Rank 1. Fixed at format level 3, as far as a node can know. Otherwise narrowed from 2,016 blocks to 72.

**Found** by a model, in the known issues. A tester, a model, showed it with LND: 144 blocks after the rival, the node forwarded 8,000,000 sat with no alert.

**Cause.** A funding was either confirmed or, after two weeks, lost.

**Fix.** The chain service reports how each funding stands. One that is in no block after 72 is missing: nothing is forwarded from or over its channel,
nothing is received on it, and an alert fires. It goes on at its first confirmation. That holds for our own too, over which no HTLC could be timed out.

At level 3 the node also fetches a peer's zero-conf funding from the mempools, and logs its coins. The block that holds a rival stops the channel and raises an
alert. At six confirmations the channel is closed, so its peer no longer [prefers it to a sibling](verify-3.md), and the loss is booked. It is dropped after 2,016.
Dropping it sooner was rejected: that frees the bound, and a peer that is still trusted could repeat its theft.
The first version dropped a channel that had gained nothing after six blocks, and the alert with it. The tester's script showed that, and
`a_funding_that_is_taken_back_is_named_although_its_channel_gained_nothing` was seen to fail.

**Left.** A peer that means to cheat can pay before it takes the funding back. Only `channels.max_zero_conf_sat` bounds that. The protocol names a funding only by
its id, so the rival of one that no mempool showed, or of its unconfirmed parent, looks like a delay. Such a channel stops after 72 blocks, and stays pending.
Taking no HTLC until a mempool has the funding was rejected: providers broadcast only once the first payment has settled.

**Tests.** `a_funding_that_is_late_stops_its_channel_until_it_confirms`, `nothing_is_forwarded_from_or_over_a_channel_while_its_funding_is_missing`,
`a_funding_that_is_taken_back_stops_its_channel_at_once_and_is_dropped_in_the_end`, which was seen to fail, and its control
`a_funding_that_was_taken_back_is_swept_if_a_reorganisation_confirms_it`. `known_bug_a_funding_that_no_mempool_showed_is_taken_back_unseen` is expected to fail.

**Cost.** An honest funding that waits over half a day stops its channel until it confirms. Each source is asked once a second for a funding that none has shown.

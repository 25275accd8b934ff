# relic-3: a channel that only a lost state had is never swept

Rank 2. Fixed, given a `channels.json` that lists the channel.

**Found** by an independent tester, a model.

**Showed.** All hosts were put back to before the node funded a channel of 5,000,000 sat. The peer closed it. Nothing swept our balance or raised an alert, and the books called it a withdrawal.

**Cause.** A `channel_reestablish` for an unknown channel is answered to the peer alone. Nothing compares `channels.json` with the state.

**Fix.** The active compares its list with the state, at its start and when the file changes. It looks up the fundings of the channels that only the list has,
since most were never funded. One that is funded raises an alert. When a close of it is in a block, the node sweeps its balance with the code of `picket recover`.
That needs no state, and no commitment of ours is ever sent.

Doing this in the chain service's own scan was rejected. The list may come long after those blocks, and a sweep that is logged must belong to a channel.

**Test.** `a_channel_that_only_the_list_has_raises_an_alert_and_its_close_is_swept`.

**Cost.** While the list has such a channel, funded or not, the active fetches each block twice. For one that opened in the last 2,016 blocks, each new active reads
the blocks since then, in the background. The books show the sweep as a deposit.

**Left.** HTLCs and penalties are not claimed. The close of an old channel was missed until [pilgrim-7](pilgrim-7.md).
If every list is as old as the store, only the peer's word is left, which anybody could make up, and the channel's random key is gone:
`known_bug_a_channel_that_only_a_lost_state_had_is_not_taken_up` is expected to fail.

Ending that needs a feature: peer storage (BOLT 1), by which each peer hands back our own sealed record of its channel. Penalties would need a watchtower.

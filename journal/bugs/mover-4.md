# mover 4: one refuted channel halted the node again after each `clear-halt`

Rank 2. Fixed, unless the store has been in doubt since the trial began.

**Found** by a tester, a model, on 0.7.0. LND had lost a channel's last update, and that peer was away during the trial. On its return the node halted for good, with LND's mark final.

**Cause.** The proof was taken to speak of the store, and nothing remembered it.

**Fix.** A channel that is [surely as LND left it](salvage-3.md) is logged as closed by its peer, and nothing halts. Our commitment is never broadcast from that
state. The peer gets our old `channel_reestablish` or [an error](salvage-4.md), and closes.

**Not taken.** A stop is undone by `vouch` or a later agreement, which would free a revoked commitment.

**A failed attempt** halted once and then gave the channel up, whoever had lost the updates. That let an old store go on.

**What stays.** After a doubt, or below level 3, the node halts at every such proof. LND and Picket derive the same secrets, so a store that was put back to the adoption
gets the very same message, with the very same log. Going on would act on a stale store. The peer's operator can end it by closing the channel.

**Test.** `a_channel_that_came_old_halts_nothing_and_is_its_peers_to_close`. The one that says `known bug mover-4` is expected to fail.

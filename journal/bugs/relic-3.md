# relic-3: a channel that only a lost state had is never swept

Rank 2. Open, with no attempt.

**Found** by an independent tester, a model.

**Showed.** All hosts were put back to before the node funded a channel of 5,000,000 sat. The peer closed it. Nothing swept our balance or raised an alert, and the books called it a withdrawal.

**Cause.** A `channel_reestablish` for an unknown channel is answered to the peer alone. Nothing compares `channels.json` with the state.

**To try.** Name each listed channel that neither the state nor the closes have. The list also keeps channels that were never funded, so that needs the chain's word on each funding.

**Expected to fail.** `known_bug_a_channel_that_only_a_lost_state_had_is_not_taken_up`: the peer names the channel, and the shard logs and watches nothing. It has no `channels.json`.

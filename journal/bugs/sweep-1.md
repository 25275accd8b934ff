# sweep 1: a zero-conf funding confirms late, and our balance in it is never swept

Rank 1. Fixed, but for a push on a channel that was never in use.

**Found** by a tester, a model, with LND and bitcoind.

**Showed.** LND paid 3,000,000 sat over a zero-conf channel whose funding confirmed after 2,030 blocks. The node had forgotten the channel and its key.

**Cause.** BOLT 2's limit of 2,016 blocks was applied to a channel that had been used.

**Fix.** Such a channel is still closed then, and what it gained is booked as lost. But while it holds anything of ours it is watched, and the line is
reversed if the funding confirms. The same holds for a confirmed funding that was reorganised out. Its outgoing HTLCs are not failed, since the peer could
still claim them. Each forward's source is failed as it expires. Nothing new is stored.

**Not done.** An ordinary channel that never confirmed is dropped with its push, for which the node gave nothing. Keeping it would let strangers fill
the places for openings for good, by pushing one satoshi each.

**Tests.** `a_funding_that_was_given_up_is_booked_as_a_loss_until_it_confirms`, and the seeded `whenever_a_funding_confirms_the_balance_reaches_the_wallet`.

**Cost.** A funding that was really double-spent leaves a pending channel for good, which counts towards `channels.max_zero_conf_sat`. An own payment that
was in flight over it stays so. An active of 0.7.0 forgets the channel as before.

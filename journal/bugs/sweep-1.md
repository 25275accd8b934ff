# sweep 1: a zero-conf funding confirms late, and our balance in it is never swept

Rank 1. Fixed.

**Found** by a tester, a model, with LND and bitcoind.

**Showed.** LND paid 3,000,000 sat over a zero-conf channel whose funding confirmed after 2,030 blocks. The node had forgotten the channel and its key.

**Cause.** BOLT 2's limit of 2,016 blocks was applied to a channel that had been used.

**Fix.** Such a channel is still closed then, and what it gained is booked as lost. But while it holds anything of ours it is watched, and the line is
reversed if the funding confirms. The same holds for a confirmed funding that was reorganised out. Its outgoing HTLCs are not failed, since the peer could
still claim them. Each forward's source is failed as it expires. Nothing new is stored.

**A push.** The first fix still dropped an ordinary channel with its push, since strangers could otherwise fill the places for openings for good by pushing one
satoshi each. Such a channel is now watched too. It gives up its place, and only the latest 256 are kept. One that strangers have crowded out is still in
`channels.json`, so the next active [sweeps its close](relic-3.md).

**Tests.** `a_funding_that_was_given_up_is_booked_as_a_loss_until_it_confirms`, and the seeded `whenever_a_funding_confirms_the_balance_reaches_the_wallet`.
For a push, `a_push_reaches_the_wallet_although_its_funding_was_given_up` and `only_the_latest_pushes_whose_fundings_were_given_up_are_kept`, both seen to fail.
`a_channel_that_is_never_funded_is_dropped_without_a_broadcast` had required that a push be dropped, and now has none.

The tester's script waits eight blocks for the sweep. Our own commitment can win the race with the peer's, and then has its delay. With 700 more blocks the wallet got 2,999,778 sat.

**Cost.** A funding that [no mempool showed](listed-11.md) and that never confirms leaves a pending channel for good, which counts towards
`channels.max_zero_conf_sat`. An own payment that was in flight over it stays so. An active of 0.7.0 forgets the channel as before.

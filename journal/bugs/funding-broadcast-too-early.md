# A funding that confirms before `picket fund` is lost

Rank 1. Fixed, while the peers still wait.

**Found** by a tester, a model, with bitcoind and LND, by doing what the manual forbids. While the transaction was in the mempool,
`picket fund` opened the channel. One block later it answered that the input was spent, although the peer was still waiting.

**Cause.** The inputs are looked up among the unspent coins.

**Fix.** The channels' outputs are looked up first. A transaction that is in a block passes no further check, since a refusal could only lose its coins.
It is logged with that block, which is [read again](sweep-10.md) once the peers have signed.

The coins were still lost if the operator came too late, as one would who believes the wallet's broadcast to be the last step. So the node now has the peers sign as
soon as a block pays an address that it gave out. `fund --check` had passed a confirmed batch whose peer had left, and now names the lost outputs.

**Left, with no fix possible.** If an opening ends before that block, by a takeover or because its peer gave up, the coins are lost. They are in an output that needs the
peer's key. By BOLT 2 the peer forgets an opening that it has not signed, and the next one has another key. The node cannot look sooner, since bitcoind finds no
transaction in its mempool by an address. Nor can it withhold the address, which the wallet must sign for.

**Tests.** `a_funding_that_confirms_before_it_is_handed_or_signed_for_opens_its_channel`, `a_funding_that_confirms_and_is_never_handed_opens_its_channel`, seen to
fail, and `a_batch_that_confirmed_early_opens_the_channels_whose_peers_still_wait`. `known_bug_coins_that_reach_the_address_of_an_ended_opening_are_lost` is expected to fail.

**Cost.** Such a funding can pass `funds.ceiling_sat` or the wallet's reserve. Both raise their alerts.

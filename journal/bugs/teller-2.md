# teller 2: a funding that was rescued after its block can stay `opening`

Rank 3. Open. No coins are lost.

**Found** by two testers, who were models, whose outside wallet [broadcast too early](funding-broadcast-too-early.md). The channel with LND opened, and those with Core Lightning and ldk-node did not.

**Cause.** A peer learns the funding's id from `funding_created`, and watches only the blocks that it reads afterwards. The node sends that message once it has seen the block, so the two race.
With Core Lightning's `openingd` paused over the block, 2 of 2 channels stayed so, and the peer said "They've confirmed channel ready, we haven't yet". Without the pause 2 of 2 opened.
A restart of the peer 8 blocks later opened the channel, since it reads its last 15 blocks again. `picket close --force` returned the coins. Picket as the peer does not look back either.

**No fix in the funder.** No message of BOLT 2 names a funding's block, or asks a peer to look again. The node cannot send the id sooner, since bitcoind finds no transaction in its mempool by an address.
`picket fund` before the block avoids the race. `picket close` no longer claims that such a channel has not confirmed.

**Test.** `known_bug_a_peer_that_signs_after_it_has_read_the_block_never_sees_the_funding` is expected to fail.

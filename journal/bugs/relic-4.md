# relic-4: a recovery saw no wallet coin older than its channels

Rank 2. Fixed, but for the last line.

**Found** by an independent tester, a model.

**Cause.** The fix of [edge 18](edge-18.md) found coins only in the blocks that it read.

**Fix.** It begins with the coins of the copies' wallets that a source shows as unspent.

**Left.** If an incoming HTLC is lost for want of a coin, the last line blames a preimage that did not show.

**Test.** `the_unspent_coins_of_a_copys_wallet_count_without_their_blocks`.

# relic-4: a recovery saw no wallet coin older than its channels

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Cause.** The fix of [edge 18](edge-18.md) found coins only in the blocks that it read.

**Fix.** It begins with the coins of the copies' wallets that a source shows as unspent.

An incoming HTLC that was lost for want of a coin was then blamed on a preimage that did not show. The last line now says that the peer took it back first.

**Tests.** `the_unspent_coins_of_a_copys_wallet_count_without_their_blocks` and `an_htlc_that_is_lost_for_want_of_a_coin_is_not_blamed_on_its_preimage`.

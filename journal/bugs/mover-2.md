# mover 2: after a move, LND wallets with an alias channel could not be paid

Rank 2. Fixed.

**Found** by a tester, a model, on 0.7.0. Such a wallet never got our `channel_update`, so its invoices had no hint, or old fees.

**Cause.** No update is signed under a peer's alias that names another channel of ours. Every LND counts its aliases from 16000000x0x0, and the import keeps those as ours.

**Fix.** An alias of that one block is free for any peer. It is no place in the chain, so gossip drops an update for it, and payers get its terms from the invoice.
Real ids, and the aliases that Picket draws from the other 249,999 blocks, are guarded as before.

**Test.** `a_peer_is_told_our_fees_under_an_alias_that_the_old_lnd_gave_another_channel`.

**Cost.** A peer can hold an update, with its own channel's terms, under the number of an imported alias. It could under LND too.

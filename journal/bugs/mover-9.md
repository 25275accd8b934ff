# mover 9: after a lost store, the wallet showed none of LND's coins

Rank 2. Fixed, unless the hosts' settings are lost too.

**Found** by a tester, a model, on 0.7.0. The store was lost during a move and made anew, as the manual says. `picket wallet` showed 0 of 174,999,200 sat, and nothing said where they were.

**Cause.** A new store begins at the chain's tip, and reads no earlier block for the wallet.

**Fix.** Until a move is live, each host notes the chain's first height beside its settings. A new store reads from there.

**What stays.** Hosts that are set up anew lack that note. `undo`, a `try` that meets a final mark, and the manual say that the coins are still the seed's, and how to get them.
Finding them with no note needs a feature: a rescan of the chain for the wallet, from a height that the operator gives.

**Test.** `a_store_that_is_made_anew_during_a_move_finds_the_wallets_coins`.

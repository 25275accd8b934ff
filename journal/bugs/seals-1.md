# seals 1: a withdrawal whose only coin vanished under 0.5.0 does not end after the upgrade

Rank 3. Fixed. It is what the fix of [chain 12](chain-12.md) did not reach.

**Found** as a lead by a model. Another showed it on the simulated chain, with the log cut down to what 0.5.0 writes, and not with that program.

**Showed.** A reorganisation replaces the deposit that a withdrawal spends. The next active starts from a checkpoint of 0.5.0, and six blocks later the withdrawal is still listed as unconfirmed.

**Cause.** The node knows that a deposit is gone for good by seeing its inputs spent. Such a checkpoint holds neither the undone deposit nor its block's hash.

**Fix.** A thread asks the sources for their stale branches, finds the deposit in one, and reads the best chain from the fork for a rival, up to 288 blocks past the
payment. The payment then ends like any other. Ending it after a time was rejected: that would call it failed while its sender can still have the deposit mined, and the
operator would pay twice.

**Left.** If no source has both branches or allows `getchaintips`, nothing shows that the deposit is gone, and the payment stays listed. No fix is possible: the log has only the
deposit's id, and bitcoind finds neither a transaction nor its inputs by that, once it is in no block and no mempool. A deposit that may still be mined looks the same.
`known_bug_an_upgraded_successor_keeps_that_payment_if_no_source_shows_the_old_branch` is expected to fail.

**Test.** `an_upgraded_successor_ends_a_payment_whose_only_coin_is_gone`, in `crates/chain`, seen to fail. `an_upgraded_successor_keeps_a_payment_whose_coin_may_come_back` is its control.

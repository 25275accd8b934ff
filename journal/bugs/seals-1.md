# seals 1: a withdrawal whose only coin vanished under 0.5.0 does not end after the upgrade

Rank 3. Open. It is what the fix of [chain 12](chain-12.md) cannot reach.

**Found** as a lead by a model. Another showed it on the simulated chain, with the log cut down to what 0.5.0 writes, and not with that program.

**Showed.** A reorganisation replaces the deposit that a withdrawal spends. The next active starts from a checkpoint of 0.5.0, and six blocks later the withdrawal is still listed as unconfirmed.

**Cause.** The node knows that a deposit is gone for good by seeing its inputs spent. Such a checkpoint holds neither the undone deposit nor its block's hash.

**No fix was tried.** A bitcoind that saw the old branch may still hold it, but searching its stale blocks would be a new use of the source. Ending the withdrawal after a time would
call it failed while its sender can still have the deposit mined, and the operator would pay twice.

**Test.** `an_upgraded_successor_ends_a_payment_whose_only_coin_is_gone`, in `crates/chain`, is expected to fail.

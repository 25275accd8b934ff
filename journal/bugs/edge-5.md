# edge 5: HTLCs that the wallet cannot defend

Rank 1. Open; no complete fix is possible.

**Found** by a model's review of 0.5.0.

**Showed.** With just the reserve in the wallet, an HTLC of 1,000,000 sat is not taken back at 400 sat/vB. With a full wallet it is.

**Cause.** An anchor's child and an HTLC transaction need a wallet coin. Our balance and the HTLC's own value are locked until after they
confirm, so neither can pay. Any wallet is short at some rate, and a pending HTLC cannot be withdrawn.

**Picket's own parts** are the reserve's rate, and the 1,000,000 sat that a node with no wallet may have pending. Raising the first only
moves the rate at which this happens. Removing the second would stop every node that 0.5.0's manual let forward unfunded. Neither was changed.
The rush cannot judge either, and was not run for them: its wallet holds what `picket wallet peak` names, so the allowance is never used.

**Test.** `an_htlc_is_taken_back_in_a_spike_that_the_reserve_does_not_cover` is expected to fail.

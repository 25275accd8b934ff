# edge 5: HTLCs that the wallet cannot defend

Rank 1. Picket's own part is fixed. The rest needs zero-fee commitments or a fuller wallet.

**Found** by a model's review of 0.5.0.

**Showed.** With just the reserve in the wallet, an HTLC of 1,000,000 sat is not taken back at 400 sat/vB. With a full wallet it is.

**Cause.** An anchor's child and an HTLC transaction need a wallet coin. Our balance and the HTLC's own value are locked until after they
confirm, so neither can pay. Any wallet is short at some rate, and a pending HTLC cannot be withdrawn.

**Picket's own part** was the 1,000,000 sat that a node with no wallet might have pending. On mainnet that allowance is now nothing unless it is set:
`an_empty_wallet_forwards_nothing_large_unless_the_operator_allows_it`. Test networks keep it, so that a first try needs no deposit.

**What stays.** Raising the reserve's rate only moves the rate at which a wallet is short. Each channel may also have 0.25% of its capacity pending. Without that, one peer that ties up the
wallet with held HTLCs stops every other channel, and at the reserve's rate HTLCs of that size are hardly worth their claim. Zero-fee commitments would let the balance pay for a peer's close, though our own HTLC transactions would still need a coin.

**Test.** `an_htlc_is_taken_back_in_a_spike_that_the_reserve_does_not_cover` is expected to fail.

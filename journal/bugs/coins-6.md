# coins 6: an anchor's child is never raised

Rank 1. Fixed.

**Found** as a lead by a model, and reproduced on the simulated chain.

**Showed** in two ways. An HTLC of 1,500,000 sat missed its deadline while blocks took 100 sat/vB and the estimate said 2,000. And a child
whose commitment had confirmed without it held the wallet's only coin for as long as fees stayed up. Claims could take that coin, so
only withdrawals and openings waited.

**Cause.** A claim that cannot pay the estimate was skipped unless coins were plentiful, even if it had its coin already. The second
child served no claim, so nothing looked at it.

**Fix.** A claim with a deadline that holds its coin goes to its limit. A child whose parent has confirmed, that pays under the estimate
and is 12 blocks old, is replaced by a split.

**Test.** `a_child_that_holds_the_only_coin_is_raised_although_the_estimate_has_passed_its_limit` and
`a_child_whose_commitment_confirmed_without_it_frees_its_coin_while_fees_stay_high`, both seen to fail without the fix.

**Cost.** A claim that takes such a coin must outbid the higher fee. The split pays a fee. A claim that cannot pay the estimate still does
not take one of the last free coins.

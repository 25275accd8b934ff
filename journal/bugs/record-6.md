# record 6: HTLCs that are claimed on chain keep using the wallet's cover (also peers 16)

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as payments between healthy peers that failed for want of funds, with nothing pending, until the closed channel was
forgotten.

**Cause.** A closed channel never removes an incoming HTLC, and both the cover and the reserve counted those. The reserve counted
failed ones too.

**Fix.** The chain service tells the shard which paid incoming HTLCs have no output left to claim, again after a reorganisation or
a takeover. Both sums leave them out. Nothing is logged.

**Test.** `a_claimed_htlc_leaves_the_reserve_until_a_reorganisation_brings_it_back` and
`an_htlc_that_is_claimed_on_chain_needs_no_cover`, seen to fail with the report switched off. They check the reserve; the scripts
of record 6 and peers 16, both right, check the cover.

**Cost.** None. HTLCs of one amount count until the last of them is claimed, and all count from a takeover until the first review.

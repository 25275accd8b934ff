# One source's absurd estimate ruled a claim while the other gave none

Rank 1. Fixed, up to a bound.

**Found** by a tester, a model, by reading the fix for [a fee on one source's word](fee-on-one-source.md).

**Showed.** One of two sources estimated 10,000 sat/vB, and the sound one failed `estimatesmartfee`. Blocks needed 2 sat/vB. An HTLC of 1,500,000 sat
was judged not worth claiming, and its timeout missed the deadline. On the real programs, claiming one of 3,000,000 sat cost 2,296,655, as on 0.6.0.
A sound source that was down for 6 blocks left the same market, and so did having no second source.

**Cause.** The limit of 200 sat/vB on a lone estimate held only for what has no deadline.

**Fix.** It holds for every claim, and for judging what a claim is worth. Near a deadline a higher figure counts in steps,
as it does when the other source disagrees. That claim now costs 157,630 sat. The first fix exempted a node's only source, and such a node still lost the whole sum.

**Cost.** With one source, a true spike past 200 sat/vB is met a block later for each doubling. In such a spike HTLCs are valued as at 200 sat/vB,
so a commitment may be paid for whose HTLCs then cost too much to claim. A second source ends both.

**Test.** `nor_while_the_sound_source_gives_no_estimate` and `nor_on_a_node_that_has_no_other_source` in `crates/chain`, both seen to fail. `a_spike_is_met_near_a_deadline_while_the_other_source_is_down` bounds the cost.

**Since 0.7.0.** If the only estimate is over 10 sat/vB and over four times what any of the last blocks paid, a claim first offers what they paid, or twice the
mempool's minimum. After one miss it jumps to the estimate. That claim now costs under 2,000 sat, at 10,000 sat/vB and at 150, where it was seen to cost 128,343:
`that_claim_costs_only_what_blocks_need`, `so_does_one_on_a_wrong_estimate_that_could_be_true`. A true spike that no block has shown yet costs one block, in
`a_true_lone_estimate_that_no_block_has_shown_costs_one_block`.

**Since 0.9.0.** A tester, a model, had two sources say 2 sat/vB and a third 190. Taking back 1,000,000 sat cost 145,403. Three sources with estimates now
outvote one until the claim's last 4 blocks: `one_source_of_three_sets_a_rate_only_in_the_last_blocks` in `crates/onchain`. A true spike that only one of three has seen is met by
the usual steps until then.

**Open.** In those last blocks, and with two sources within 24, a claim still pays one source's estimate of up to 200 sat/vB that another source denies. The node sees exactly what it sees in
`a_spike_that_one_source_has_seen_is_met_near_a_deadline`, which allows no block for a trial. So no rule passes both that and
`known_bug_a_claim_near_its_deadline_pays_a_likely_estimate_that_the_other_source_denies`. The alert names the source beforehand.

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

**Since 0.7.0.** On a lone figure that raises the alert, a claim first offers what the last blocks paid, or twice the mempool's minimum. After one miss it jumps to
the estimate. That claim now costs under 2,000 sat, in `that_claim_costs_only_what_blocks_need`.

**Open.** A wrong lone estimate of up to 400 sat/vB is still paid, up to 200. It looks like a true spike, in which each trial would cost one of eight blocks.
`so_does_one_on_a_wrong_estimate_that_could_be_true` is expected to fail.

# plugs 4: `pay` repeats one refused route until it times out, beside a good one

Rank 2. Fixed. The fix of [tills 1](tills-1.md) caused it, and no release had it.

**Found.** By an independent tester, a model.

**Showed.** An invoice had hints by two LND peers. The cheaper one ended its inbound discount, and its gossip waited for LND's
trickle of 90 s. `pay` made 44 identical attempts until its time ran out, and in another run 65. 0.5.0 paid at the second.

**Cause.** A failure was excused if the attempt fell short of the signed terms, inbound fees aside. Every discounted forward does.
The search kept the discount, and so chose the same route again.

**Fix.** The attempt is compared with what a search would now offer, with the inbound fee. That of our own channels is kept from
the last search, since the graph may lack them.

**Test.** `a_discount_that_has_ended_is_not_tried_again_and_again` saw 65 refusals first.
`two_parts_that_meet_a_raised_fee_behind_an_inbound_fee_are_both_excused` keeps tills 1 fixed behind a discount.
The tester's case now pays in 1 s.

**Cost.** The first signed terms of a hinted channel are always news, so that hop is tried twice, where 0.5.0 tried it once.

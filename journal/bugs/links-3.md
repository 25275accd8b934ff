# links 3: dust in both directions locks itself up for 10 s at a time

Rank 3. Fixed. It came from the fix of [load 1](load-1.md).

**Found** by an independent tester, a model.

**Showed** with two peers that each kept 25 payments of 500 sat under way to the other. Nothing settled for 9 to 12 s, again and again.

**Cause.** Incoming dust filled each channel's bound, and waited for room on the other. `Channel::offer` also counted the dust that had
not been routed, so no room came free while any waited.

**Fix.** An offer leaves out unrouted dust, for which we have paid nothing, unless doubt holds it. Routing counts our offers, so the bound
is the same. A channel over which dust has lately been sent gives incoming dust half of the bound. If both have filled up before that,
a forward that has waited a second is failed, which frees room on its incoming channel.

Keeping the half only while forwards were queued was not enough: the line emptied, and the block formed again.

**Test.** `dust_in_both_directions_keeps_settling`, seen to fail. `dust_that_is_offered_beside_waiting_dust_stays_within_the_limit` holds the bound.

**Cost.** With dust going both ways, half as much may be pending inwards. A forward to a channel that is full of held incoming dust fails
after a second or more, not after 10 s.

[Purse 2](purse-2.md) has since replaced this fix, and its costs are gone.

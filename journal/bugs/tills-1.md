# tills 1: two attempts that meet one raised fee get the hop shunned

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A hop raised its fee after the invoice was written. A payment in two parts, or one of two payments at once, failed with
"no route is left within the fee limit", and the payee could not be paid for a minute.

**Cause.** A failure was put down to outdated terms only if its update was new to us. The second copy was not, so the pair was
shunned for every amount.

**Fix.** A failure is also excused if the attempt fell short of the signed terms, and of the graph's for a public channel. That
alone would let a hop keep us retrying, since an inbound discount makes every attempt look short. So could one that signs a later
update each time. A channel is therefore excused 64 times while its terms are amended, and then shunned.

**Test.** `a_hinted_channel_that_has_raised_its_fee_is_used_at_the_new_fee` asserted the bug. It now wants the shunning only once
an attempt has met the terms. `a_hop_that_always_blames_its_terms_is_shunned_in_the_end` covers the limit.

**Cost.** More than 64 attempts that meet one change of terms within a minute still get the hop shunned. Inbound discounts were at first
left aside, which caused [plugs 4](plugs-4.md).

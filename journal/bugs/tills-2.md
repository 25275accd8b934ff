# tills 2: a stale hint for a public channel makes an invoice unpayable

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** Gossip had brought a channel's new fee, and an invoice's hint had the old one. `pay` gave up after one attempt.

**Cause.** That of [tills 1](tills-1.md): the update in the failure was not new to the graph.

**Fix.** That of tills 1.

**Test.** `a_hint_is_overruled_by_a_fee_that_gossip_has_already_brought`.

**Cost.** One attempt still goes by the hint.

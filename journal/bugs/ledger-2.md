# ledger-2: a leader that only the arbiters reached stopped the node

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The leading host was cut off from both others, and its instance stopped. It led on with the arbiters, and no standby could take over.

**Cause.** The lead went by who could commit, and not by whom clients could reach.

**Fix.** A leader that has heard at most one host for a second, itself included, passes the lead to a member that hears more and is not much slower. Such a host cannot draw the lead back.
It is an ordinary passing of the lead, so no rule of safety changes.

**Left.** A leader that hears two hosts stays, even if only the third has a working instance. That takes three faults. `a_host_that_only_the_arbiters_reach_can_write` is expected to fail.

**Cost.** While the cut lasts, an active on that host writes through an arbiter.

**Test.** `a_leader_that_only_the_arbiters_reach_gives_way_and_does_not_draw_the_lead_back`.

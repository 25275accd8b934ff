# seats 1: `picket status` exits 0 and gives no reason when the active is cut off from all peers

Rank 3. Fixed.

**Found** as a lead by a tester, a model.

**Showed.** With every host cut off, only the column `reach` said so.

**Cause.** The command went by the active's health, which leaves out its reach. That is right for the health checks: a balancer would take the API away because the peers are away.

**Fix.** The command gives an active that is out of reach that reason, and exits 1. It works with hosts of 0.5.0 too.

**Test.** `status_fails_with_the_reason_when_the_active_is_cut_off`.

**Cost.** It also exits 1 while none of the peers that are tested takes a connection and none sends anything, as the alert on `picket_eligible` already did.

# tier 2: LND keeps a discount that ended before the upgrade

Rank 3. Open.

**Found** by an independent tester, a model, in the fix of [mover 8](mover-8.md). LND's payments in over that channel failed for too low a fee, as they had under 0.7.0.

**Cause.** The update that now has the fee of zero bears its old timestamp, so LND drops it. Any change of that channel's fees ends this, and so does the weekly renewal.

**Not tried.** Renewing every update when the level rises.

**Expected to fail.** `known_bug_an_upgrade_does_not_renew_the_update_that_ended_a_discount`. Today's code at level 2 stands in for 0.7.0.

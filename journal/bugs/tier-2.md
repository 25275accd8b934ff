# tier 2: LND keeps a discount that ended before the upgrade

Rank 3. Fixed.

**Found** by an independent tester, a model, in the fix of [mover 8](mover-8.md). LND's payments in over that channel failed for too low a fee, as they had under 0.7.0.

**Cause.** The update that now has the fee of zero bears its old timestamp, so LND drops it. Any change of that channel's fees ends this, and so does the weekly renewal.

**Fix.** Below format level 3 an active cannot tell which release sent an update. So it renews, once, that of each channel whose inbound fee has ended.

**Rejected.** Renewing when the level rises, which would leave the payments failing until `picket upgrade finish`.

**Test.** `an_upgrade_renews_once_the_update_that_ended_a_discount`, seen to fail. Today's code at level 2 stands in for 0.7.0.

**Cost.** Below level 3, one more update of such a channel at each takeover.

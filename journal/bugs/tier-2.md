# tier 2: LND keeps a discount that ended before the upgrade

Rank 3. Fixed.

**Found** by an independent tester, a model, in the fix of [mover 8](mover-8.md). LND's payments in over that channel failed for too low a fee, as they had under 0.7.0.

**Cause.** The update that now has the fee of zero bears its old timestamp, so LND drops it. Any change of that channel's fees ends this, and so does the weekly renewal.

**Fix.** `picket upgrade finish` renews the update of every channel that has no inbound fee, 256 a second on each shard. A takeover in those seconds leaves the rest to the weekly renewal.

**Failed attempt.** Each active below level 3 renewed the channels whose inbound fee had ended. That passed its test, but a checkpoint forgets an ended fee after ten minutes.

**Test.** `finishing_the_upgrade_renews_once_each_update_that_may_have_ended_a_discount`, which failed with that attempt. Today's code at level 2 stands in for 0.7.0.

**Cost.** One more update of each such channel. Until the upgrade is finished, those payments fail as they did under 0.7.0.

# books 8: a completely full store turns health green again

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** `/health/ready` and `/health/active` were 200, with the reason that the store is full.

**Cause.** Each check, the metrics and the status judged for themselves, and some ignored that the instance was offline.

**Fix.** They all show one `Verdict`. `picket_unhealthy` is 1 whenever there is a reason, and `PicketStandbyMissing` counts only
healthy standbys.

**Test.** `an_active_whose_store_is_full_is_unhealthy_by_every_sign`, whose first form failed before.

**Cost.** None.

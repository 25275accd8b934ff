# books 8: a completely full store turns health green again

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** `/health/ready` and `/health/active` were 200, with the reason that the store is full.

**Cause.** Each check, the metrics and the status judged for themselves, and some ignored that the instance was offline.

**Fix.** They all show one `Verdict`. `picket_unhealthy` is 1 whenever there is a reason, and `PicketStandbyMissing` counts only
healthy standbys.

**Test.** `an_active_whose_store_is_full_is_unhealthy_by_every_sign`, whose first form failed before.
The script fills the store with history through the API, which now stops short of that ([disks 2](disks-2.md)). A copy that instead lowers the quota to 16 MB under a log of 15.6 MB is right: both paths answer 503.

**Cost.** None.

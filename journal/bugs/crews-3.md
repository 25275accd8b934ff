# crews 3: an outvoted clock ends the grace for former fees

Rank 2. Fixed. A regression of 9c13cff, never released.

**Found** by an independent tester, a model.

**Showed** with the active's clock 15 minutes slow and the other two right. After `picket settings set fees.rate_ppm=5000`, 3 of 3
forwards at the former fees failed at once with `fee-too-low`.

**Cause.** `Keeper::change` dated the change by the host's own clock, and the shards judge it by the one that the hosts agree on.

**Fix.** It uses `clock::unix_ms` too.

**Test.** `the_former_default_fees_last_although_the_actives_clock_is_outvoted`, in the lab, seen to fail with the fix taken out. The tester's script, which takes the steps above, failed before the fix and passes with it.

**Cost.** None.

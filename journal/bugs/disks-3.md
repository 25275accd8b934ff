# disks 3: the health gate stays green while a running host copies its history again

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** `node/history` was removed under a standby. `/health/standby` was 200 in 15 of 20 looks, with up to 41 segments
missing.

**Cause.** The check found one segment missing at a time, and fetched it before it looked at the next.

**Fix.** When a file that was sound is gone, all are looked at before any is fetched.

**Test.** `every_segment_that_is_gone_counts_as_missing_before_any_is_fetched`, whose first form failed before.

**Cost.** None. The loss still shows only at the next look, half a second later for a short history.

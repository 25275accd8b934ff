# scroll 2: in a small store, history that waits stops forwards before its alert

Rank 3. Fixed.

**Found** by an independent tester, a model, by reading: the alert needs 8 segments, and since [crews 6](crews-6.md) a quota under 128 MB lets them go sooner.

**Showed** in a unit test only, and in part. With one host missing, history goes to the other two and does not wait, so no alert is due but that for the host.
If no second host takes it, it does wait, and reaches 8 segments. But with a quota of about 32 MB or less, forwards stop first, at a quarter of the quota.

**Cause.** The alert's threshold did not depend on the quota.

**Fix.** It is an eighth of the quota, from 3 to 8 segments. Nothing changes from 64 MB up.

**Test.** `history_that_waits_raises_its_alert_before_it_fills_a_quarter_of_any_store` checks the rule, and was seen to fail.

**Cost.** None.

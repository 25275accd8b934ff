# books 6: on slow disks the critical alert never fires

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With syncs of 400 ms, `picket_alerts` was missing from most scrapes, and `picket status` dropped the alerts.

**Cause.** The alerts waited for a commit, and were left out after 500 ms.

**Fix.** They wait for no commit. A slow node's last measurement is served for up to five minutes, also during a short parking,
and `picket status` gives its age. `PicketNeedsOperator` also fires while the active exports no alerts. Serving only the last
measurement would not have done: in a full store there is never another.

**Test.** `alerts_stay_in_the_metrics_while_the_node_is_slow_to_answer` failed before.
`a_node_that_has_never_answered_is_not_said_to_have_no_alerts` is new.

**Cost.** The counters on the health port can include work that is not yet committed.

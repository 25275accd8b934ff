# books 11: `PicketFlapping` fires with no takeover

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** An instance that started without the store exported epoch 0, and its return to 7 counted as seven takeovers.

**Cause.** An unknown epoch was exported as 0. The rule used `delta` on each host, which also extrapolates.

**Fix.** The series is left out until it is known. The rule compares the highest epoch of any host with the least that this was in
15 minutes, and ignores the zeros of 0.5.0.

**Test.** `no_epoch_is_exported_before_one_is_known`. The rule itself is run only by the tester's script, which needs Prometheus.
That script prints the epoch that is now left out, and so ends in its set-up. A copy that allows for that is right: no alert fires.

**Cost.** None.

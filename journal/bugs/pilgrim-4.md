# pilgrim-4: a repeated `picket stop` overlooks a dead machine

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** The first run said to mend host-1. The second said that the hosts may be shut down.

**Cause.** No host of a stopped cluster counts as whole, so the second run judged an empty cluster.

**Fix.** It names each machine whose instance or store is silent, and each arbiter that does not vote. For any other fault it refers to the first run.

**Test.** `a_repeated_stop_names_a_machine_that_is_away`.

**Cost.** None.

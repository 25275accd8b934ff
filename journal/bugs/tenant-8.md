# tenant 8: a tower starts before its volume is mounted

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** With all hosts off, it started on the empty folder beneath, and a cheat kept 2,998,071 sat.

**Cause.** It kept no note of its volume, as the node and the store do.

**Fix.** It waits by the same code, and its unit may write the note.

**Test.** `it_waits_for_the_volume_that_it_last_had`.

**Cost.** None. An upgraded tower is protected from its first start on.

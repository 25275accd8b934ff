# tills 5: after an outage with no takeover, expired invoices stay open

Rank 3. Fixed. It came with the fix of [load 2](load-2.md), and was in no release.

**Found** by an independent tester, a model.

**Showed.** After the store had paused for 20 s, a new invoice of 2 s was `open` for 20 s.

**Cause.** Steps of the wall clock were measured against the time online, which stands still while the node is parked. So an outage
looked like a step.

**Fix.** A shard is also told the time spent parked, and measures against the sum.

**Test.** `an_outage_is_not_taken_for_a_step_of_the_wall_clock` fails without the fix.

**Cost.** None.

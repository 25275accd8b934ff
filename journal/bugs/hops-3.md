# hops 3: gossip's clock takes a long parking for a step

Rank 3. Fixed.

**Found** as a lead of a tester's, a model, and reproduced in `crates/router`.

**Cause.** It measured against the time online, as invoices did in [tills 5](tills-5.md). After five hours parked, updates bore the old time.

**Fix.** Both use `Now::elapsed`.

**Test.** `an_update_bears_the_present_time_after_hours_parked`, seen to fail.

**Cost.** None.

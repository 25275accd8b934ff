# salvage-5: with `ip_nonlocal_bind=1`, a recovery on a new machine dials nobody

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** As [setup-1](setup-1.md).

**Cause.** That fix takes an address that can be bound for a local one.

**Fix.** One of the machine's interfaces must have the address too.

**Test.** `an_address_that_can_only_be_bound_is_not_this_machines`.

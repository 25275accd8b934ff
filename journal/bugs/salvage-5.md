# salvage-5: with `ip_nonlocal_bind=1`, a recovery on a new machine dials nobody

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** As [setup-1](setup-1.md).

**Cause.** That fix takes an address that can be bound for a local one.

**Fix.** Not attempted.

**Test.** None yet.

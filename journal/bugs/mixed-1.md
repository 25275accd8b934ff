# mixed-1: offline IPv6 peers hide the return of the uplink

Rank 2. Fixed before any release had it.

**Found** by an independent tester, a model.

**Showed.** With the largest peers on IPv6 and offline, forwarding resumed 28 s after the uplink did.

**Cause.** The first fix of [audit-1](audit-1.md) counted only the family with the most capacity, which here never answered.

**Fix.** An outage of all peers counts again, beside that of the main family.

**Test.** That of audit-1.

**Cost.** None.

# courier 1: quiet neighbours keep a routed address at a host with no uplink

Rank 2. Fixed. The fix of [porter 3](porter-3.md) caused it, and no release had it.

**Found** by an independent tester, a model.

**Showed.** The standby with the address lost its way to the internet. Two idle channel peers inside the cloud went on answering, the address never moved, and nothing was forwarded.

**Cause.** Their answers to keepalives were receipts, which excuse a host's failed tests.

**Fix.** Those count only at a fixed entry, whose callers would be cut. A routed address takes its callers along.

**Test.** `such_a_caller_keeps_no_routed_address_there`, seen to fail. The test of porter 3 had used the routed layout, and now has the fixed one.

**Cost.** None.

# ferry 2: one of two peers moves the routed address, and has it reported dark

Rank 3. Open, with no test. The fix of [gateway-2](gateway-2.md) caused it, and 0.9.0 does not have it.

**Found** by a tester, a model, that was trying that fix.

**Showed.** Of two equal peers, the one that the node dials dropped the shared address. The address moved twice, and `picket entry` then said that packets enter at no host, while the other peer paid through it. With seven peers it is right.

**Cause.** A peer on a stopgap counts as unsound, so over half are not sound, and `duties/address_trial.rs` lets a single tested peer fail the trial.

**A fix** would need two peers for that verdict, as `picket-succession` does, or count what arrives from callers. It was not tried.

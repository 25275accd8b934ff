# keeper 5: with DNS names, recovery listened on 255.255.255.255

Rank 3. Fixed.

**Found** by a tester, a model, on 0.7.0. A peer that could only dial in never reached the recovery.

**Cause.** The host's address came from `members.json`, which was lost with the data.

**Fix.** The name is looked up. If that fails, or gives another machine, it listens on every address. The test is that of [setup 1](setup-1.md).

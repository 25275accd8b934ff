# warden-1: `picket upgrade check` forbade the restart that would cure all hosts

Rank 3. Fixed. The fix of [steward 6](steward-6.md) caused it.

**Found** by an independent tester, a model.

**Showed.** After the only bitcoind had moved, each host's check failed because the others were not ready.

**Fix.** The others need to be ready only if this host's own instance is. Otherwise its restart takes nothing away.

**Test.** `lab/runner/tests/operator/upgrade_check.rs`.

# links 1: a cut of the uplink for over 35 s fails forwards that wait behind an unanswered signature

Rank 2. Fixed. No release had it.

**Found** by an independent tester, a model.

**Showed.** In a cut of 45 s, five accepted forwards failed as `peer-offline`. They should wait 90 s.

**Cause.** The fix of [clients 2](clients-2.md) took a connection that lasts 35 s to be alive. A silent one is pinged
after 30 s, and ends only after 60 s.

**Fix.** A channel is stalled after 70 s on one connection. The uplink's return clears that count, and the one of channels
that are not reestablished.

**Test.** `forwards_behind_a_signature_outlast_a_dead_connection`, in `crates/router`. It failed without the fix.

**Cost.** A channel that LND has force-closed holds forwards for 70 s, not 35.

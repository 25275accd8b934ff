# porter-3: quiet callers are cut when a host behind a proxy loses its uplink

Rank 3. Open, with no test and no attempt at a fix.

**Found** by an independent tester, a model. A standby behind haproxy lost only its way to the internet. It was
withdrawn, which cut 2 of 6 channel peers in each of 3 runs. Callers that ping each second were kept.

**Cause.** Nothing pings quiet callers, so no receipt comes before the uplink counts as out (`entry/src/uplink.rs`).

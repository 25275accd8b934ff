# tools 1: a rolling change of the floating address stops forwarding for 80 s

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With LNDs that had dialled in, both channels were inactive until LND's ping timed out. `picket status` was green.

**Cause.** The old active leaves its connections for a successor to resume, and a logged route has no local address.

**Fix.** The hosts tell each other their floating address. While a standby has another or none, the active's sockets are
transparent, as in [api 11](api-11.md), so their resets leave when it ends, by a handover or a crash.

**What stays.** The hosts ask once a second, and 0.5.0 does not say, so change the address after an upgrade and not with it.
If the active loses power during the change, its peers wait as they do without a floating address.

**Test.** `a_handover_to_a_host_without_that_floating_address_frees_the_peers`.

**Cost.** While the hosts differ, a takeover resumes no session, even on a host that has the same address.

# watchman 1: with no wait for absent peers, forwards to connected peers failed

Rank 2. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** With `node.reconnect_wait_s = 0` and no fault, 5 to 7 of 100 forwards failed as `overload`.

**Cause.** That wait bounded every forward in a line, also one that only waited for a connected peer's revocation.

**Fix.** It counts only while the channel is not live.

**Test.** `with_no_wait_for_absent_peers_a_forward_still_waits_for_a_revocation`.

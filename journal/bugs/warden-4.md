# warden 4: after `picket vouch`, a refuted channel's LND peer never closed

Rank 3. Fixed, and in no release.

**Found** by an independent tester, a model, in the fix of [mover 4](mover-4.md). Our balance stayed locked.

**Cause.** The peer was shown the old state only while the channel was in doubt, which `vouch` ends.

**Fix.** It is shown for any moved channel that has been left to its peer without carrying a payment.

**Test.** `its_peer_gets_the_old_state_on_one_connection_and_a_bare_error_on_the_next`, which now vouches between connections.

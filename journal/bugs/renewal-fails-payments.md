# Payers fail payments of their own in an upgrade

Rank 3. Fixed in part.

**Found** by a model, with the trial `upgrade`. In two rolling upgrades from 0.8.0, with eight handovers each, Core Lightning
and ldk-node failed 8 of 495 and 1 of 536 payments. At `picket upgrade finish` they failed 2 of 199. The second run also checked
that Picket failed no forward.

**Cause.** Below level 4 a handover ends a busy connection. And level 4 has a new feature, so the node hung up on every peer to
tell it. Core Lightning gives up an HTLC that it has offered and not signed, and neither program waits for its only channel.

**Fix.** The node renews only the connections of peers that have one of the new features. None of the three programs has simple
close by default, and the raise then failed none of 542 payments. The handovers' cost stays, since 0.8.0 cannot take over a busy session.

**Test.** `a_peer_that_lacks_a_new_feature_keeps_its_connection`, and the test of the raise in `rolling.rs`.

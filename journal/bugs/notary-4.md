# notary 4: a payment failed for want of balance just after the store had stalled

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Cause.** The search waited for absent peers only after a takeover. An active that is parked drops its peers too.

**Fix.** The shard says whether a takeover, a park or a cut of the uplink was in the last 90 s, and the search goes by that.

**Test.** `peers_are_expected_back_for_90_s_after_each_outage_of_the_nodes_own` and `long_after_an_outage_it_does_not`. Each was seen to fail with its half of the fix undone.

**Cost.** A payment that needs a peer which is really gone fails later after such an outage.

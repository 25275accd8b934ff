# record 7: the wallet's cover ignores changes in the fee rate

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a forward admitted in a spike with twice the cover pending, and one failed after it with a quarter.

**Cause.** The node's total held each channel's fees at the rate of its last event. By reading, shards also checked and took cover
under separate locks, and a successor admitted HTLCs before all channels were counted.

**Fix.** The total keeps the HTLCs' amounts, and weighs them all when the rate changes (`crates/router/src/shard/burdens.rs`). An
HTLC is checked and counted under one lock. A takeover fills the total before any shard starts.

**Test.** `held_htlcs_are_weighed_at_the_present_rate`, seen to fail on 0.5.0. The script is right. The two races have no test
that fails without the fix.

**Cost.** Eight bytes of memory for each pending HTLC, and a pass over its channel's HTLCs for each admission. Throughput was not
measured.

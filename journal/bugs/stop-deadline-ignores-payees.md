# Peers close before the deadline that `picket stop` printed

Rank 3. Fixed.

**Found** by a model that followed a lead: peers had closed three of seven channels during a stop. That run's record is gone, so the cause is by reading.

**Cause.** For an HTLC that we had offered, the deadline was our own, two blocks after its expiry. But a payee that gets the preimage meanwhile
cannot hand it back, and closes to claim it. LDK does so 36 blocks before the expiry. [Stale 5](stale-5.md) had mended only incoming HTLCs.

**Fix.** Each offered HTLC counts 36 blocks before its expiry.

**Test.** `a_stop_must_end_before_a_payee_takes_our_htlc_to_the_chain`, seen to fail.

**Cost.** The printed deadline, and its alert, come up to 38 blocks sooner. A peer may be set to close earlier still, and does not say so.

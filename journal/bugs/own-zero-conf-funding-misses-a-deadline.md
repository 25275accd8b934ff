# Our own zero-conf funding is never raised for an HTLC's deadline

Rank 1. Fixed.

**Found** by a tester, a model, by reading. In the simulated chain the funding stayed out, so the peer could have claimed a forward after its source was failed.

**Cause.** Only the child of a commitment had the deadline.

**Fix.** Once the channel has closed, the funding's child has it too, less 4 blocks, and the HTLCs' value as its stake.

**Test.** `our_own_funding_is_raised_in_time_for_an_htlc`.

**Cost.** None.

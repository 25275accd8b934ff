# Two small peers that go dark make the active unhealthy

Rank 3. Fixed in [the second version](../health-by-progress.md#the-second-version). No release had it.

**Found** by an independent tester, a model.

**Showed.** Three LND peers had channels of 5,000,000, 100,000 and 100,000 sat. The two small ones went dark. After 7 s `/health/ready` answered 503,
and still did 18 s later. `/health/active` stayed at 200, and the lease did not move. Each host's trial gave a third.

**Cause.** The largest peer weighs no more than the next, so 4% of the capacity had two thirds of the weight.

**Fix.** Stalled peers must also have most of the true capacity. Dark ones raise the alarm only if no peer has an IP address.

**Cost.** One large peer with a sound path hides a fault on all the others.

**Test.** `neither_one_peer_nor_small_ones_move_the_lease_or_raise_the_alarm`.

# Dust fails because other dust takes its room first

Rank 3. Fixed. Both cases came with [the fixed half for each direction](../admission.md#dust).

**Found** by an independent tester, a model, on dc69d00.

## Behind dust for a full channel

**Showed** with four LNDs. One holds its channel's fill of dust. Another sends it payments of 520 sat, and then 500 sat to a third.

| Ahead of it | 0.6.0 | dc69d00 |
|---|---|---|
| 10 | Paid in 0.2 s | Paid in 10.2 s |
| 20 | Paid in 0.2 s | Failed after 10.3 s |

**Cause.** A forward keeps its room on the incoming channel while it waits for the outgoing one.

**Fix.** Each channel tells the others what dust it has no room for. Such dust, like that for an awaited peer, takes half of its incoming channel's room at most.

**Test.** `dust_that_waits_for_a_full_channel_keeps_out_no_other`, seen to fail.

**What stays.** A burst that is routed before its outgoing channel has filled can still take all of the incoming room, for 10 s.
`nor_does_a_burst_that_is_routed_before_its_channel_is_full` is expected to fail.

## Behind a stream of smaller dust

**Showed** in the router. 24 HTLCs of 200 sat are pending, and each that ends is replaced. One of 520 sat never fits, and fails after 10 s.

**Cause.** Freed room goes to the oldest that fits. [Mints 2](mints-2.md) kept room for the oldest, and that rule went with the scheduler.

**Fix.** In each line, the oldest dust that waits keeps its room once the pending dust that has passed it is worth as much. Until then older HTLCs keep it out, and those may be held.

**Test.** `a_stream_of_small_dust_starves_no_large_dust` was expected to fail, and now passes.

**Cost.** If the dust that passed is held too, younger dust waits until the oldest fails.

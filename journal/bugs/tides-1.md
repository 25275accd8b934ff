# tides 1: two neighbouring Picket nodes with two channels block each other's dust

Rank 2. Open. It is what the fix of [mints 1](mints-1.md) missed.

**Found** by an independent tester, a model, on ea5fd93.

**Showed.** 28 payments of 490 sat went one way over the first channel, and as many back over the second. Nothing moved for 10 s, and all 56 failed as `exposure`. It is a race.

**Cause.** `dust_batch` sums the dust that waits on the outgoing channel, not on all of that peer's.

**Fix.** None was tried. Summing by peer should cure it, and would widen [tides 3](tides-3.md), so the two need one rule. Undoing the rule of [purse 2](purse-2.md) would bring back a broken bound.

**Test.** `offers_leave_room_for_the_dust_on_a_peers_other_channel` is expected to fail. It runs the rule in the model of a node, which sums as `dust_batch` does.

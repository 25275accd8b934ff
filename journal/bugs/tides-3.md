# tides 3: dust that waits for an absent peer fails other dust that fits

Rank 3. Open. The fix of [mints 1](mints-1.md) caused it.

**Found** by an independent tester, a model, on ea5fd93.

**Showed.** A had 5,200 of 10,000 sat held towards B, and 5,200 sat of C's waited for D, which was away. Then 5 sat from A to C waited 10 s and failed. Before that fix it was paid.

**Cause.** An offer leaves room on both its channels for all of the peer's dust that waits, whatever that waits for.

**Fix.** None was tried. Only dust that lacks room, and only on the channel where it lacks it, should count. Mints 1 was worse, so its fix stays.

**Test.** `dust_that_waits_for_an_absent_peer_keeps_out_no_other` is expected to fail, in the same model as [tides 1](tides-1.md).

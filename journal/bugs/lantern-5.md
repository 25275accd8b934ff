# lantern 5: one source of two blinded a tower with a false height

Rank 1. Fixed. It came with a tower's [several sources](noted-22.md), and no release had it.

**Found** by a tester, a model, that was trying the fixes of [sentry-1](sentry-1.md) and of the towers.

**Showed.** The second source added 1,000 to its height, with no block. The cheat took 14,979,052 sat.

**Cause.** The tower followed the higher of two, and had no other when that gave no blocks.

**Fix.** Unless it reaches the tip that it follows, it tries each source alone, the highest first. The failure is still reported. [That had a gap](usher-2.md).

**Test.** `it_punishes_although_one_of_two_sources_names_blocks_that_it_does_not_give`.

**Left.** A liar that serves a longer chain of valid blocks is followed. Only on mainnet does that take real work.

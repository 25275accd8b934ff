# usher 2: one source of two kept a tower going back for ever

Rank 1. Fixed. It is [lantern-5](lantern-5.md) by another door, and no release had it.

**Found** by a tester, a model, that was trying that fix.

**Showed.** A source added 1,000 to its height, named an old block as the next, and then denied the tower's last block once. The tower read that block again and again, and reported no fault. The cheat took 14,979,052 sat.

**Cause.** Going back counted as progress, so no other source was tried, and no penalty was offered.

**Fix.** A source must bring the tower to its tip, or further than it was. One of several that does not is passed over for ten minutes, and is reported meanwhile.

**Test.** `or_denies_the_latest_again_and_again`. A first version, whose liar denied three blocks for good, passed without the fix.

**Cost.** A sound source that fails once is passed over, and reported, for those ten minutes too.

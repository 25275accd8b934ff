# branch 2: a bitcoind on a stale branch keeps the node off the longest chain

Rank 2. Fixed.

**Found** by a tester, a model, on the real programs. The good source took 4 s for a block, and after each the node went back to the shorter branch.

**Cause.** Any source above the rewound tip could stand in for a slow one.

**Fix.** No block is undone for a source while a longer one has our tip, unless that one keeps failing to give blocks.

**Test.** `a_slow_source_with_the_longest_chain_is_not_left_for_a_quick_one_on_a_stale_branch`.

**Cost.** None.

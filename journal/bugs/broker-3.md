# broker 3: a source that is behind hides that a close was evicted

Rank 2. Fixed. It is what the fix of [sweep 3](sweep-3.md) did not reach.

**Found** by a tester, a model, with two bitcoinds.

**Showed.** One was stuck, and kept a close by agreement that the other had evicted. `picket close --force` succeeded, no commitment went out, and no alert fired.

**Cause.** The command asked only the sources at the tip, and the chain service asked all.

**Fix.** The service leaves out the mempool of a source that is over two blocks behind both the node and the best source. It still learns preimages there.

**Test.** `the_mempool_of_a_source_that_is_behind_counts_only_if_all_are`, seen to fail.

**Cost.** None. A close that is forced as a source gets stuck waits up to three blocks.

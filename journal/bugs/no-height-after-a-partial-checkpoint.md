# A wiped host listed an unconfirmed channel at height 0

Rank 3. Fixed, and never released.

**Found** by a tester, a model, in the code, and then on a cluster.

**Showed.** A host loaded a partial checkpoint onto an empty disk. Its `channels.json` then had `since` 0 for a channel that was unconfirmed and idle. From that list `picket recover` would read the chain from its first block,
and would not take the funding for one that may yet confirm.

**Cause.** Such a channel is listed at the chain's height, and kept images come before the chain's own. The list counted on the next checkpoint to show the channel again, which a partial one does not.

**Fix.** After a load with kept images, the replica shows the list every channel again.

**Test.** `partial_checkpoints.rs` in `lab/runner/tests/on_chain`, seen to fail.

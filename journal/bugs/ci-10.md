# ci 10: a lost child's coin was sometimes freed late

Rank 3. Fixed.

**Found** by `a_child_is_not_sent_again_once_its_parent_has_confirmed`, which failed once at a load average of 100.

**Showed.** Three blocks after the mempools had lost the child, the wallet's only coin was still held. That came in 9 of 240 runs at a low priority on a crowded machine, and in none of 72 at the usual priority.
About one starved run in a hundred failed sooner, since the first child paid less than the new estimate.

**Cause.** The coin is freed once every mempool has been asked about the child. An answer that showed nothing was no news, so no review followed it. After a takeover, or the return of a source,
the coin therefore waited for the next block, and with a takeover at each block it waited on.

The earlier failure was the test's. It closed the channel just as a source fell silent. If the node noticed that first, it rightly [tried what blocks had paid](lone-estimate-burns-a-claim.md) before the lone estimate.

**Fix.** While such a child is out, a mempool's first answer about an output brings a review. The test now has a block bear the estimate out, waits until the source is missed, and demands the split before any block.

**Wrong guesses.** That the test only looks too soon, and that a refused split waits long for its next try.

**Test.** `a_successor_frees_the_coin_of_a_lost_child_without_waiting_for_a_block`, seen to fail. It and the older test passed 96 of 96 starved runs.

**Cost.** One more review for each source, whenever new outputs are watched while such a child is out.

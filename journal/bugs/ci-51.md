# ci 51: a batch of claims once missed its deadline in a test

Untraced. One source of timing is gone from the test.

**Found** by a loop of all the chain's tests on four crowded cores. `a_batch_that_its_parts_cannot_replace_is_raised_whole` failed once in 26 runs there, and in none of 407 more on the same cores.

**Guess.** Its 40 preimages came one by one, so the batches depended on where the reviews fell. Each replacement uses up some of the budget. If so, the node itself can miss a deadline when many preimages trickle in
one block before it, while blocks need more than the estimate. But a review after every 1, 2, 4, 8 or 20 preimages did not show it.

**Change.** The test gives all preimages at once. Its limits are the same, and it passed 491 of 491 runs, which proves little at that rate.

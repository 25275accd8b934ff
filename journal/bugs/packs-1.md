# packs 1: an exported `payment` turns into a `rebalance` when the node is later paid under the same hash

Rank 3. Fixed. It is what the fix of [books 10](books-10.md) left.

**Found** by an independent tester, a model.

**Showed** in 2 of 2 runs, with no fault. The node paid 70,000 sat, and later got 1,000 sat from another node for an invoice with that preimage.
Both lines became `rebalance`, which then summed to -69,000 sat.

**Cause.** `name_rebalances` paired payments and receipts by their hash alone.

**Fix.** It goes only by the paid invoice's entry, which says whether the node paid it itself. 0.5.0, the first release with payments, stores that too.

**Test.** `a_payment_and_a_strangers_payment_to_us_under_the_same_hash_are_no_rebalance`, seen to fail. The tester's script is right.

**Cost.** If a write-off takes the invoice's entry and leaves both ends of its rebalance, they show as `payment` and `receipt`.

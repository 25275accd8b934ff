# shelf 5: `wallet` and `transactions` show the child of a close that was replaced

Rank 3, display only. Open.

**Found** as a lead by a tester, a model.

**Showed.** In a test, a close with a higher fee replaced the agreed one and our child of it in the mempool. A block later the child
was still listed as unconfirmed.

**Cause.** A transaction of ours counts as unconfirmed until a block holds it or a rival. Until then the node sends it again at each
block, and it can still win.

**Fix.** None was built. The mempools can tell which packages are kept out, but hiding those is not enough. A child's coins stay
reserved, so they would vanish from the wallet's total along with its change. Freeing them changes what the node counts on to pay
for claims, which is too much risk for a display.

**Test.** `the_wallet_does_not_show_the_child_of_a_close_that_was_replaced` is expected to fail.

# sentry 5: a tower on another branch is shown at the chain's tip

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With 30 blocks on each branch the status showed no fault, and a cheat went unpunished. By reading, a pruned block was also skipped with no fault.

**Cause.** Only heights were compared. A skipped block was only logged.

**Fix.** The active sends the hash of its third newest block behind each round, where an older tower ignores it. The tower reports a fault while it has another.
A skipped block is a fault too, and is tried again at the next start.

**Test.** `it_says_so_while_its_chain_lacks_the_hosts_landmark`, and `a_skipped_block_is_read_again_after_a_restart`.

**Cost.** Two more calls to bitcoind in each turn of the tower.

# A reader kept the node from reading blocks

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** With 6,000 coins in the wallet, the read-only token kept 48 calls of `ListAddresses` open. Through seven handovers the node read no block, and a cheat kept 2,000,000 sat.

**Cause.** The chain thread took commands until its inbox was empty, which it never was.

**Fix.** It takes only those that wait already. Reads that grow with the wallet have a line of their own, which gets 100 ms of each turn.

**Test.** `calls_that_never_cease_keep_no_block_from_being_read` in `crates/chain/tests/chain/conditions.rs`.

**Cost.** Such reads wait for each other and for the thread's turns. One of them still holds the thread for as long as it takes.

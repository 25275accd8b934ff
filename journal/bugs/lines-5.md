# lines 5: just after a takeover, `picket wallet` shows a reserve of 0

Rank 3. Fixed.

**Found** by an independent tester, a model, on 6cbdf33.

**Showed.** With `wallet` in a loop across six takeovers, 3 to 5 answers had 0 for 156,100 sat. Withdrawals work the reserve out afresh, and kept it.

**Cause.** The answer read a figure that is 0 until the chain thread's first turn.

**Fix.** Until then the thread is asked.

**Test.** `a_successor_whose_shards_are_busy_keeps_the_reserve`, in `crates/chain`, now reads it straight after the takeover, and was seen to fail.

**Cost.** After a takeover, `wallet` can wait for the wallet to load. At first it could wait for bitcoind too: [sieve 1](sieve-1.md).

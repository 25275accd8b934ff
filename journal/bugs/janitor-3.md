# With one bitcoind of three left, recovery showed zeros for ever

Rank 2. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** It said "0 channels open, 0 sat to sweep" with one channel open, and never swept 1,999,056 sat that were ripe.

**Cause.** It printed the agreed reader's figures, which had read nothing. Where work is free, one source's height ripened nothing.

**Fix.** It prints the figures of the source that it follows, says that they are unconfirmed, and how to let it end. As on the node, one source's height counts while no other answers.

**Test.** `the_last_source_of_three_gets_later_closes_swept_and_gives_the_figures` in `crates/recovery`.

**Cost.** Off mainnet, a liar that alone answers can raise fees.

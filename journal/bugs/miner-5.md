# miner-5: a zero-conf funding without change could not be raised

Rank 1. Fixed.

**Found** by a tester, a model. It is also noted-16. `open max --coin --zero-conf` stayed unconfirmed through a rise in fees, and a
forward of 1,000,000 sat over it was lost.

**Cause.** A funding kept change only if the reserve needed it, and a child is made only from change.

**Fix.** A zero-conf funding takes at most 16 coins, and has change that can raise it to the reserve's rate.

**Test.** `no_order_that_the_wallet_takes_leaves_an_htlc_without_a_coin` in `crates/chain`.

**Cost.** Such a channel of `max` is about 53,000 sat smaller.

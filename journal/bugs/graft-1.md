# graft-1: a splice in left no coin to raise a close

Rank 1. Fixed.

**Found** by a tester, a model. A wallet of one coin spliced part of it in at 2 sat/vB. Another channel's close then had no child
that bitcoind would take, and a forward of 5,000,000 sat was lost.

**Cause.** The splice's change counted for the reserve, and its coins for admission. The bidder then gave the child the splice's own coin, which
no mempool up to Core 30 accepts, and kept to that coin at each raise.

**Fix.** [The cover](../one-cover.md) counts neither. A claim takes a leased coin only if the others cannot pay, and gives it up at its next raise.
A splice's replacement keeps to the same coins if it can.

**Test.** `no_order_that_the_wallet_takes_leaves_an_htlc_without_a_coin` in `crates/chain`.

**Cost.** A wallet of one coin must split it first. The refusal says how.

# mover 9: after a lost store, the wallet showed none of LND's coins

Rank 2. Partly fixed.

**Found** by a tester, a model, on 0.7.0. The store was lost during a move and made anew, as the manual says. `picket wallet` showed 0 of 174,999,200 sat, and nothing said where they were.

**Cause.** A new store begins at the chain's tip, and reads no earlier block for the wallet.

**Fix.** `undo`, a `try` that meets a final mark, and the manual now say that the coins are still the seed's, and how to get them.

**Left.** The wallet itself still shows 0, and gives out its first addresses again. A scan from a given height was not tried. There is no test.

# sequel 1: a close that bitcoind would not relay stole a forward

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0. One form works on 0.8.0 too.

**Showed.** A peer held a forward, failed it, kept back its last revocation, and offered a close that the node's bitcoind refused: a witness program of 40 bytes, a burn, or the lock time 21.
The node signed, never sent its commitment, and refunded the payer. The peer then mined its old commitment, and took 5,000,000 sat.

**Cause.** A channel that was marked closed had no deadline, although nothing had confirmed.

**Fix.** [A deadline ends only when a spend of the funding has confirmed](../deadlines-of-closed-channels.md).

**Tests.** `an_agreed_close_that_has_not_confirmed_is_forced_at_an_htlcs_deadline`, and the fuzzer's `no_close_leaves_an_htlc_undefended_past_its_deadline`. Both failed before the fix.

**Cost.** An honest close that lacks its last revocation, and is still unconfirmed two blocks past that HTLC's expiry, can now give way to our commitment.

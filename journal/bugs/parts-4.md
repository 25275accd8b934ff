# parts 4: a payment that never left is reported and booked as paid

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** The peer claimed another payer's HTLC on chain. The node's own payment of 2,000,000 sat had the same hash
and no output, and ended as `succeeded`.

**Cause.** Any preimage in a close, or in a mempool, fulfilled every outgoing HTLC with its hash.

**Fix.** That still holds for forwards, which must collect upstream whoever showed the preimage. An own payment is made
only when a block has the peer's spend of an output with its hash, amount and expiry. Among twins such a spend is put
down last to an own payment. Otherwise the usual rule fails it, once no output is left that could be its own. On a
commitment that the node does not know it cannot tell, and goes by the hash.

**Test.** `an_own_payment_is_paid_only_if_the_peer_has_taken_its_output`, in `crates/chain`. It failed without the
fix. The script is right.

**Cost.** An own payment that is claimed on chain succeeds a block later than it did.

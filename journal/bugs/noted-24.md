# A reorganisation undid a locked splice, and a forward was lost

Rank 1. Fixed after 0.9.0, where the peer closes.

**Found** by reading, and shown by a tester, a model.

**Showed.** The payee mined its last commitment on the old funding. The node took it for unknown, refunded the payer, and the payee then took 900,000 sat.

**Cause.** The peer's unrevoked commitments were rebuilt only on the funding in force, and compared by their ids.

**Fix.** An unrevoked commitment has the same HTLC scripts on every funding, and the channel still has its contents. So on a replaced funding it is recognised by its number and outputs. A revoked one was already punished.
We first meant to store the peer's signatures on the old funding too, at level 5. They would let us close there, but only until the next update revokes that commitment, and a hostile peer can make one at once.

**Left.** If the splice never returns and the peer does not close, we have no commitment to close with. Nor is a rival version followed that confirms in the locked one's place. Only the depth guards against both.

**Test.** `the_htlcs_of_the_peers_last_commitment_are_claimed_on_a_funding_that_a_reorganisation_gives_back`.

**Cost.** None, and nothing new is stored.

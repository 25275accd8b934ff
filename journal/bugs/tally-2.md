# tally 2: in doubt, a payment that never left is reported as paid

Rank 1. Fixed. A fix for [edge 4](edge-4.md) brought back [parts 2](parts-2.md) and [parts 4](parts-4.md).

**Found** by an independent tester, a model.

**Showed.** One HTLC was out, and a second payment of its hash waited for the same channel. Two hosts lost power, and the peer claimed the first on chain. The second
then ended as paid, for 2,000,000 sat. If it was a forward, the node kept its money.

**Cause.** A payment that waits for a channel in doubt is completed by a preimage on that channel's close, since a lost state may have offered it. The router took that
from every claim, also one of a known HTLC on a known commitment.

**Fix.** Only a preimage that comes under an id which the channel has not used counts, and the enforcer gives those only for a commitment that it does not know.

**Test.** `in_doubt_a_claim_of_a_known_htlc_pays_nothing_else_of_its_hash`, in `crates/router`, which failed without the fix.

**Cost.** None. After a true loss of writes the node still goes by the hash, as it cannot read that commitment.

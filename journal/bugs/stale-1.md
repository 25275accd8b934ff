# stale 1: a held-back close cost a held payment

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** A force close was held back by a doubt, and the payer's own commitment then confirmed with the HTLC. Settling was refused until the payment was cancelled, with no alert.

**Cause.** The router took `Closure::OnChain` as the sign of a confirmed close, and a channel that we closed first never gets that.

**Fix.** It goes by the chain service's report of the close, which is repeated after each takeover and withdrawn by a reorganisation. The doubt itself is not lifted, so
our commitment stays held back if the peer's leaves the chain.

**Test.** `a_held_back_close_prevents_settling_only_while_no_commitment_has_confirmed`.

**Cost.** After a takeover, settling on such a channel waits for that report.

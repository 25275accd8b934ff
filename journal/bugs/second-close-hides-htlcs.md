# A second close from a lying source leaves a cheat's HTLCs unpunished

Rank 1, on test networks with two sources. Fixed.

**Found** by a tester, a model, in the fix for [a lying source](liar.md).

**Showed.** A block of the honest source held a revoked commitment, with an HTLC of 400,000 sat that had since been settled. The other source showed the peer's
latest commitment in a false block. In the three runs where that one had the greater id, no penalty took the HTLC in 8 s. In the three others one did, as it did with no second close.

**Cause.** `Running::defend` plans each close in the order of their ids, with one `Enforcer`. That asked the history only about the last one, so the revoked
commitment's HTLCs were never looked up. If both closes were revoked, their penalties also counted as one batch, which no mempool could take.

**Bound,** by reading. It takes the peer and the source together, and lasts until two sources agree. With three sources the cheat is agreed. On mainnet the honest
source's blocks have real work, and only their close is planned.

**Fix.** The enforcer keeps a lookup for each revoked commitment that is shown, and the one that has waited longest goes first. Only outputs of one close share a batch.
Planning a revoked close last would not do, since the liar may hold several.

**Test.** `a_second_close_hides_no_htlc_of_a_cheat`, with the latest commitment and with another revoked one, in both orders.

# A second close from a lying source leaves a cheat's HTLCs unpunished

Rank 1, on test networks with two sources. Open.

**Found** by a tester, a model, in the fix for [a lying source](liar.md).

**Showed.** A block of the honest source held a revoked commitment, with an HTLC of 400,000 sat that had since been settled. The other source showed the peer's
latest commitment in a false block. In the three runs where that one had the greater id, no penalty took the HTLC in 8 s. In the three others one did, as it did with no second close.

**Cause.** `Running::defend` plans each close in the order of their ids, with one `Enforcer`. That keeps only the last layout, and `Closes::ask_history` looks at
no other. So the revoked commitment's HTLCs are never looked up.

**Bound,** by reading. It takes the peer and the source together, and lasts until two sources agree. With three sources the cheat is agreed. On mainnet the honest
source's blocks have real work, and only their close is planned.

**To fix it,** plan a revoked close last, or keep a layout for each.

**Test.** None is in the suite. Start from `another_close_at_the_other_source_hides_no_cheat`, revoke a commitment that has an HTLC, and vary its amount until the latest commitment's id is the greater.

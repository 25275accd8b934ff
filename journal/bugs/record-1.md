# record 1: a claim pays 99% of its stake or more

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as 7,340 sat paid for an HTLC of 7,450, and as a penalty that paid 9,410 for 4,182.

**Cause.** Three things were added after the rate was capped: four change outputs, a coin for a claim whose change would be dust,
and the fee of the batch that it replaced.

**Fix.** As in [chain 9](chain-9.md). A cap alone would freeze a batch whose parts cannot pay to replace it, such as successes
that reach their expiry. Such parts are joined, and the batch is raised whole. If the peer has spent one of its outputs in a
mempool, they go out without paying for it.

**Test.** `a_small_claim_pays_for_no_change_or_coin_beyond_its_limit` and `a_batch_that_its_parts_cannot_replace_is_raised_whole`,
seen to fail on 0.5.0. The seeded adversary now checks the limit on every claim that was broadcast. The script is right. The
successor's penalty has no test of its own.

**Cost.** Very small claims no longer split the wallet's coin. A penalty batch that a successor cannot yet explain, or afford to
replace, stands unraised until history has been read.

# chain 19: with two sources the node raises the wrong commitment

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as no commitment confirmed 24 blocks after an HTLC of 3,000,000 sat had expired.

**Cause.** A channel had one child, and a rival in any mempool was preferred to our own commitment.

**Fix.** Each commitment that a source holds has a child, and ours has one unless every source holds a rival. Only one can
confirm, so they share their coins, and a new one starts at the others' bid.

**Test.** `our_commitment_is_raised_with_the_only_coin_while_another_source_holds_the_peers`, with either commitment at the
miners, seen to fail on 0.5.0. The simulated chain can now cut one endpoint off with its mempool. The script is right.

**Cost.** One more logged package a block for each such rival.

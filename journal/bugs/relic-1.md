# relic-1: a peer that copied our payment key kept an HTLC of its cheat

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** A recovery took 3,998,610 of 5,000,000 sat, and never ended.

**Cause.** An output to the peer's payment key marked a commitment as ours, so the cheat's HTLC transactions were not watched.

**Fix.** That sign counts only if the two keys differ.

**Test.** `the_commitment_of_a_peer_that_copied_our_payment_key_is_not_taken_for_ours`.

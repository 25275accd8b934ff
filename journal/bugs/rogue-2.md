# An aborted splice left the peer a revoked commitment that burned our balance

Rank 1. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** A funder kept our signature on a commitment with a fee of 4,440,500 sat, on a splice that it aborted. It paid its balance away, built the same splice again, and cheated. The penalty left us 3,982,936 sat short.

**Cause.** What a revoked commitment could burn was held against forwards, and not against a splice out.

**Fix.** A splice out must leave the peer the most that any of its commitments could burn, less `max_dust_sat`. See [the judge](../judging-splices.md) for why aborted transactions are not remembered.

**Test.** `a_peer_cannot_splice_out_what_a_revoked_commitment_would_burn`.

**Cost.** After a spike, an honest funder must leave that fee in the channel for good, as it already had to for forwards.

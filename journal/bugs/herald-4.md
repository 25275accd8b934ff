# Lost signatures stopped a channel until its splice was deep

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** LDK 0.2.9 did not repeat `tx_signatures` that were lost with an update. We refused that update on each connection.

**Cause.** Only those signatures, or `tx_abort`, ended the signing.

**Fix.** Once ours have left, so does an update. We then hold the peer's signature on our commitment, which is all that safety needs.

**Test.** `an_update_ends_a_splice_whose_last_signatures_were_lost`.

**Cost.** Only the peer can broadcast such a splice, so it has [the lower bound](pinned-splice.md) on HTLCs until it is mined.

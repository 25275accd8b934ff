# A peer spliced funds in past the ceiling or an acceptor, by its answer

Rank 3. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** It added 20,000,000 sat in `splice_ack`.

**Cause.** Only the amount of a request was checked.

**Fix.** The amount is checked by [the judge](../judging-splices.md), whoever began.

**Test.** `a_peer_adds_no_funds_past_an_acceptor_in_its_answer`.

**Cost.** None.

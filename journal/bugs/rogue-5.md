# A splice left our commitment with no output

Rank 3. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** A funder spliced out all but the fee and 348 sat. bitcoind refused the commitment for good.

**Cause.** After a splice the peer's reserve can be under the dust limit, and only the reserves had ensured an output.

**Fix.** The rule that a commitment must relay now asks for an output. It is applied to each update, and by [the judge](../judging-splices.md).

**Test.** `a_splice_that_leaves_a_commitment_no_output_is_aborted`.

**Cost.** None.

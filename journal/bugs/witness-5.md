# witness-5: a forward that settled is told as failed

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** The operator forced a channel while the preimage of a forward of 100 sat was on its way. The payment settled and the ledger has it, but the stream sent `forward_fail_event`.

**Cause.** A closed channel passes a preimage on with no event. The HTLC has no output, so the chain later resolves it as failed, and that is told.

**Suggested,** and not tried. Tell the settlement when the preimage comes, and no failure afterwards.

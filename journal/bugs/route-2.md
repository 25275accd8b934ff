# route-2: an interceptor is asked on a stale tip

Rank 1. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** With bitcoind away, the tool was asked and settled at once. When the chain came back with 39 blocks left, the node failed the forward.

**Cause.** A stale tip held back the settlement but not the question, and the limit for an unanswered forward also ended a settled one.

**Fix.** Nothing is asked on a stale tip. A settlement is collected until 18 blocks before the expiry, as a held payment is. While a question that may have been asked cannot be repeated, its time does not run.

**Test.** `nothing_is_asked_on_a_stale_tip`, `a_settlement_that_a_stale_tip_held_back_is_collected_while_it_could_be_claimed` and `a_successor_with_a_stale_tip_keeps_what_the_tool_may_have_settled`. All failed before the fix.

**Cost.** Where a tool is required, a successor with a stale tip keeps inherited forwards for the whole outage.

**Rejected.** Collecting up to the expiry lets the payer have both the preimage and its timeout. So an outage of every chain source that begins between question and answer, and lasts 22 blocks or more, can still cost the payment, as it can any HTLC.

Collecting an answer that comes within 90 s of a question on a fresh tip was weighed too. That would rest the money on a clock: the node cannot tell whether
no block or every block has come meanwhile. The test that says `known bug route-2` is expected to fail.

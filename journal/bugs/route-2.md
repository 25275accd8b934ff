# route-2: an interceptor is asked on a stale tip

Rank 1. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** With bitcoind away, the tool was asked and settled at once. When the chain came back with 39 blocks left, the node failed the forward.

**Cause.** A stale tip held back the settlement but not the question, and the limit for an unanswered forward also ended a settled one.

**Fix.** Nothing is asked on a stale tip. A settlement is collected until 18 blocks before the expiry, as a held payment is. While a question that may have been asked cannot be repeated, its time does not run.

**Test.** `nothing_is_asked_on_a_stale_tip`, `a_settlement_that_a_stale_tip_held_back_is_collected_while_it_could_be_claimed` and `a_successor_with_a_stale_tip_keeps_what_the_tool_may_have_settled`. All failed before the fix.

**Cost.** Where a tool is required, a successor with a stale tip keeps inherited forwards for the whole outage.

**Rejected.** Collecting up to the expiry lets the payer have both the preimage and its timeout.

**Sources that fall silent after the question** still cost the settlement, if they stayed away for 22 blocks. We first left that, as a fix would rest money on a clock. But a fresh tip is
itself a source's word of up to 10 s ago, and a settlement is collected on it with 19 blocks left. A question needs 41. So the tip at the question now counts for 120 s, parked time included,
unless a source has named a block more than 12 ahead, or a reorganisation is under way. A payer that can silence every source gains nothing: it could do so a second after the settlement.
The test is `a_timely_settlement_is_collected_although_every_source_has_fallen_silent_since_the_question`. It failed without the fix.

**What stays** is a tip that is stale from the answer until 18 blocks before the expiry, where the tip at the question no longer counts: after a takeover, in a reorganisation, once a source has named
a much later block, or after 120 s. A question that a successor repeats with 40 blocks or fewer left has no such grace either. The node then cannot tell whether no block or every block has come,
and in the second case settling gives away the preimage for nothing. The two tests that say `known bug route-2` are expected to fail. A second reader, a model, found that we had first named only the takeover.

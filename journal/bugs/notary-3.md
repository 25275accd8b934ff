# notary 3: a page of payments or invoices has holes under load

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** with no fault. A tool that followed `last_index_offset` never saw 1% of the payments, and 0.1% of the invoices.

**Cause.** A page took the open ones from the shard, and the ended ones from the history a moment later. One that began and ended in between was listed, and an earlier one that began in between and was still open was not.

**Fix.** A page ends with the last one that had begun at the look at the shard.

**Test.** `a_page_skips_no_payment_that_is_in_flight_while_a_later_one_ends`, seen to fail.

**Cost.** LND's payments are listed only once its move is live.

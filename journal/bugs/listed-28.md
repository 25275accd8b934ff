# listed 28: a move forgot what revoked commitments would burn

Rank 1. Fixed, where LND kept their amounts.

**Found** by reading, by a model. A peer that once held a commitment with a large fee could pay its balance away after the move, and broadcast that one at our cost.

**Cause.** The bound began afresh, with the channel's present commitment.

**Fix.** The proof of the history notes the least that any revoked commitment pays out, and the adoption takes that from the capacity.

**A wrong turn.** The burn was first worked out from the capacity in the history's record, which nothing proves. The test of damaged exports caught that.

**What stays.** An LND that ran with `db.no-rev-log-amt-data` has no balances in its log, so two channels whose old commitments differ in their fees give exports from which neither fee can be read. Assuming the worst would stop the channel's forwards for good. `nor_can_it_if_lnd_kept_no_amounts` is expected to fail.

**Test.** `a_peer_cannot_pay_away_what_a_commitment_from_before_the_move_would_burn`, and `the_history_bounds_what_a_real_cheat_gives_to_miners` on a real export.

**Cost.** Format level 3.

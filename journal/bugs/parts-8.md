# parts 8: a forward that the chain did not decide in time is listed as `closed`

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** as `closed`, and under `--reason ours`, for the one failure after which the node can still lose the amount.

**Cause.** `fail_expiring` gave no reason, so one was derived from the failure's code.

**Fix.** It gives `on-chain`.

**Test.** `a_forward_that_the_chain_did_not_decide_in_time_fails_as_on_chain_whoever_has_its_id_now`, seen to fail.
The script is right.

**Cost.** None.

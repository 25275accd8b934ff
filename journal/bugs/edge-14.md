# edge 14: one `expiry_too_far` makes an LDK payer shun the whole node

Rank 3. Fixed.

**Found** in the trials with other implementations, with `fees.max_expiry` lowered.

**Cause.** The code has no flag, and LDK takes it for a permanent failure of the node.

**Fix.** It is sent only past BOLT 4's 2,016 blocks. An expiry past only the operator's limit gets `temporary_channel_failure`, and is listed as before.

**Test.** `an_expiry_past_only_the_operators_limit_is_a_failure_of_the_channel`, seen to fail. The trial with real payers now expects the new code, and was not run.

**Cost.** Such a payer is not told that the expiry was the reason.

**Review.** A model that did not write the fix found the changed case in `lab/interop/failures.py` weaker: no real payer now reads an `expiry_too_far`. The router's tests still check that code.
The changed flow has not been run.

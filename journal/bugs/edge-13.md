# edge 13: real payers' payments fail at takeovers

Rank 3. Not a broken promise.

**Found** in the [trials with other implementations](../other-implementations.md): 1.0 to 2.2 for each takeover. They were not run again.

**Cause.** BOLT 2 has both sides forget an unsigned offer when its connection ends. The node has not accepted it, and only the payer can send it again.
Accepted ones end once: `a_takeover_after_any_step_finishes_each_payment_once`. What `xpay` concludes is Core Lightning's choice, and `docs/internals/interop.md` has it.

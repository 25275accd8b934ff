# tier 1: a restored store paid a keysend twice

Rank 1. Fixed.

**Found** by an independent tester, a model, in the fix of [stale 2](stale-2.md).

**Showed.** The disks were copied while a first attempt waited for its peer. That failed, and a second paid over another channel. After the restore the first was sent again.

**Cause.** The fix wrongly took a payment without an invoice for one that is never retried. And a waiting attempt looked only at the doubt of its own channel.

**Fix.** Any payment that a doubt finds without its whole amount offered sends nothing, and does not fail, while any channel may hide an HTLC.

**Test.** `a_waiting_attempt_is_not_sent_while_a_lost_state_may_have_paid_over_another_channel`.

**Cost.** One absent peer now also holds such a `SendToRoute`, until it returns or the operator ends the payment.

# usher 1: a restored store failed a payment that a lost attempt had paid

Rank 1. Fixed.

**Found** by an independent tester, a model, in the fix of [tier 1](tier-1.md).

**Showed.** The disks were copied while an attempt was offered to a stalled peer. That channel was closed from the same state, the attempt failed, and a second paid over
another channel. After the restore the payment was `failed` while the other channel was still in doubt, and a repeat paid the keysend twice.

**Cause.** The rule of [stale 2](stale-2.md) left out a payment that unanswered HTLCs carried whole. It assumed that those could not have failed unless their channel proved
to be old. A close fails them without any newer state.

**Fix.** The exception is gone. No payment that a doubt finds in flight fails or takes another attempt while any channel may hide an HTLC.

**Rejected.** Holding it only when a close fails its attempt. This was the third gap in a rule with exceptions.

**Test.** `a_close_that_fails_its_offered_attempt_fails_no_payment_that_a_lost_state_may_have_paid`. A test that demanded the exception now demands the opposite:
`an_absent_peer_holds_a_payment_that_fails_elsewhere_unless_it_is_newer_than_the_doubt`.

**Cost.** After a restore or a power loss, one absent peer keeps each unpaid payment of that moment in flight, until it returns or the operator ends the payment.

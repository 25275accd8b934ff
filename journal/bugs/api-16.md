# api 16: a payment or a close starts after its caller got an error

Rank 1. Fixed, in two steps.

**Found.** By two independent testers, both models.

**Showed.** First, after a cut, `picket pay` printed an earlier payment's failure, and its retransmitted call paid. Later, after 10 s of lost
packets, six of six `SendPaymentV2` calls paid beside their repeats, and a `CloseChannel` closed, up to 19 s after their errors.

**Cause.** The command took no account of a call that might still arrive. The host pinged only the callers of openings and withdrawals,
and only as the call came in.

**Fix.** The command reports a failure as "cannot tell" while a call may still arrive. Every call for which `methods::moves_money` holds now has
its caller pinged, and carries a `Consent`. The thread that logs the effect takes that just before: the deadline must not have passed, the
caller must not have hung up, and its credential must be valid. Once taken it stands. A call that was refused so is tried again with a new
ping, or answered as not started. A standby tells the active how much of the time is left, in a header that 0.7.0 ignores.
`SettleInvoice` is exempt, since its caller may have paid out.

**Test.** `pay_reports_no_failure_while_a_call_may_still_arrive`, those of `crates/api/tests/api/late.rs`, and
`every_change_needs_its_callers_consent_unless_it_is_named_here`.

**Cost.** One more round trip to the caller for each payment, close, bump and cancellation. Over HTTP/1 these are refused after 5 s without
an active instance, where they waited for 10.

**Left.** A standby of 0.7.0 does not ping for them. Openings needed [a further fix](mixed-6.md).

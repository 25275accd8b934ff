# parts 5: a payment in parts is never searched again after a takeover

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** One half was at the payee, and the other failed after a handover. Nobody sent it again, and the command failed after
120 s.

**Cause.** The successor had no search for the payment, and refused a new one because the hash was in flight.

**Fix.** `SendPaymentV2` takes up a payment of the same invoice that has no caller. It waits for the standing attempts, counts
their fees against its limit, and sends what is missing. The commands call again when they find their payment in flight after a
cut. A search now counts the payment's own HTLCs once, whether or not its view of the balances has them. Payments with no invoice
are not taken up, since a caller of `SendToRouteV2` may still be sending their parts.

**Test.** `a_repeat_takes_up_the_payment_that_a_takeover_left_without_a_caller`,
`a_search_that_takes_up_a_payment_sends_only_what_is_missing` and
`pay_sends_again_for_a_payment_in_flight_that_may_have_lost_its_search` each fail without the fix.

**Cost.** Such a repeat gets the payment's stream, where it got `ALREADY_EXISTS`.

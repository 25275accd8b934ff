# api 8: a store stall leaves a payment in flight that nobody carries out

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** After a stall of 7 s the invoice could not be paid for the payment's whole timeout.

**Cause.** When the claim's commit timed out, the call returned without a search and without ending the payment.

**Fix.** The payment is then given up.

**Test.** `a_payment_that_begins_as_the_store_stalls_does_not_stay_in_flight` fails on 0.5.0. The script is right.

**Cost.** None.

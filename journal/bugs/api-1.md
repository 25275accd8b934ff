# api 1: `SendPaymentV2` reports FAILED, and the node then pays

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 8 to 12 of 28 repeated payments were reported as timed out, and then paid.

**Cause.** A search named its payment by hash. One that had outlived its payment ended the next, whose search then opened a third.

**Fix.** A search names its payment by index, for each attempt, its end and its stream. Only `SendToRoute` opens a payment
implicitly.

**Test.** `a_search_that_outlived_its_payment_neither_ends_nor_joins_the_next` failed with the fix taken out. The script is right.

**Cost.** None.

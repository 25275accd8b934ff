# shelf 4: a payment fails for good over a balance that has since grown

Rank 3. Fixed.

**Found** as a lead by a tester, a model, by reading.

**Showed.** In a test, a channel's balance grew just after a read. A payment that it could carry ended with "insufficient balance".

**Cause.** The search uses the API's view, which is kept for 1 s. Forwards and receipts do not renew it. If another channel has the
balance but no route, the same gives "no route".

**Fix.** Before it gives either answer, the search looks once more, with a view that is read after the first look.

**Test.** `a_payment_is_not_given_up_over_a_balance_that_has_since_grown`, which failed first.

**Cost.** A payment that ends so takes a second search and a new view. One that succeeds already costs a new view.

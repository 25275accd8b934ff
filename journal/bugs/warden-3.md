# warden 3: the books broke after an agreed close that the store had lost

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** The hosts were put back to before a channel was paid over and closed by agreement. Its whole balance was booked as dust, although the wallet got it, and `picket balance` failed for good.

**Cause.** An agreed close was explained from the channel's balances, which were old.

**Fix.** One that cannot have come from the logged state is booked as an unknown close, by what it paid us.

**Test.** `the_books_add_up_after_a_close_by_an_agreement_that_the_store_has_lost`.

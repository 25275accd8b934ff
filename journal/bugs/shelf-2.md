# shelf 2: `transactions` dates an unconfirmed one by an outvoted clock

Rank 3, display only. Fixed.

**Found** as a lead by a tester, a model, by reading.

**Showed.** In a test, the date was a day off although both other hosts had given the right time.

**Cause.** It read the host's own clock.

**Fix.** It reads the clock that dates the history.

**Test.** `an_unconfirmed_transaction_is_not_dated_by_an_outvoted_clock`, which failed first.

**Cost.** None.

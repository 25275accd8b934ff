# tills 3: `picket wallet` counts a channel twice while a child raises its cooperative close

Rank 2, display only. Fixed.

**Found.** By an independent tester, a model.

**Showed.** The channel's balance was in both `unconfirmed_sat` and `closing_sat` until the close confirmed.

**Cause.** The fix of [books 12](books-12.md) took only sweeps off `closing_sat`. The child of an agreed close is a bump, whose
input is already the wallet's.

**Fix.** Our output of an unconfirmed close is taken off too while a child spends it, once for each channel.

**Test.** `the_wallet_says_how_much_of_a_cooperative_close_its_child_holds` covers the figure, and
`the_wallet_takes_an_unconfirmed_sweep_off_what_is_closing` the subtraction.

**Cost.** `closing_sat` can be off by the difference between the commitment's fee and the close's.

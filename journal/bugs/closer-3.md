# closer 3: a raise of a close to a disallowed address succeeded, and raised nothing

Rank 3. Fixed. The fix of [noted-21](noted-21.md) caused it.

A tester, a model, found it. `picket close --fee-rate` exited with 0 and used up the limit, but the signature was then refused. The order is now checked against the address that the close already has.

**Test.** `a_raise_of_a_close_is_refused_once_its_address_is_disallowed`.

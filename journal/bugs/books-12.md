# books 12: four small wrong answers

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** `--since` ignored an offset; an edit of `picket.toml` was noted only after a restart; a withdrawal to the wallet's own
address is booked as a bump; `wallet` counts an unconfirmed sweep twice.

**Cause.** The time parser passes over whatever follows a fraction. The warning compared the file as read at the start.

**Fix.** Offsets are honoured, and other endings refused. The file is read again for the warning. A transaction that pays one of
our addresses for deposits is a withdrawal. `picket wallet` takes unconfirmed sweeps off `closing_sat`. Taking them off the
unconfirmed balance was rejected: LND counts them there, and so does our advice on the reserve.

**Test.** `a_times_offset_is_honoured_and_other_endings_are_refused` failed with the fix taken out. The edit has no test of its
own. `a_withdrawal_to_the_wallets_own_address_is_not_booked_as_a_bump` was seen to fail.
`the_wallet_says_how_much_of_a_close_its_unconfirmed_sweeps_hold` covers the figure that is taken off.

**Cost.** The file is read once a second. `picket wallet` makes one more call.

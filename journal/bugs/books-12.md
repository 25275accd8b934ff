# books 12: four small wrong answers

Rank 2. Partly fixed.

**Found.** By an independent tester, a model.

**Showed.** `--since` ignored an offset; an edit of `picket.toml` was noted only after a restart; a withdrawal to the wallet's own
address is booked as a bump; `wallet` counts an unconfirmed sweep twice.

**Cause.** The time parser passes over whatever follows a fraction. The warning compared the file as read at the start.

**Fix.** Offsets are honoured, and other endings refused. The file is read again for the warning.

**Test.** `a_times_offset_is_honoured_and_other_endings_are_refused` failed with the fix taken out. The edit has no test of its
own. The script passes those two, and is still wrong on the others.

**Cost.** The file is read once a second.

**Left.** The own address and the sweep were not attempted.

# units 3: `sudo picket token rotate` keeps the instance from starting again

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** After a rotation by root on each host, no instance started.

**Cause.** The new file was root's, and a start needed both token files.

**Fix.** `token rotate` and `certify` give the new file the old one's owner. An instance starts without a token file, warns, and
has no say in the first tokens.

**Test.** `a_host_that_cannot_read_a_token_has_no_say_in_them_and_is_told_of` failed without the warning. The owner has only the
script, which is right.

**Cost.** None.

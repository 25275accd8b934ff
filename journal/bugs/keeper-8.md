# keeper 8: in mid-upgrade, new flags are confirmed and ignored

Rank 3. Fixed.

**Found.** By an independent tester, a model.

**Showed.** With 0.6.0 active, `open --zero-conf` funded an ordinary channel, and an inbound fee was confirmed and not set.

**Cause.** They are new fields of old calls.

**Fix.** The command asks for the format level first, which never falls.

**Test.** `level_1_takes_no_limit_and_no_inbound_fee`.

**Cost.** One more call for those commands.

# tenant 5: the manual's `tower add` logs bitcoind's password

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** It was in the host's journal, since sudo logs the whole command.

**Cause.** A URL could come only from an argument, or one from a variable that sudo drops.

**Fix.** `--chain -` reads any number from standard input, and the manual uses that.

**Test.** The lab's towers are added so.

**Cost.** None.

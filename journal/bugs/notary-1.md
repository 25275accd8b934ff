# notary 1: a burst of keysends was refused past 1,024

Rank 2. Fixed.

**Found** by an independent tester, a model. Of 1,800 keysends beside slow disks, up to 679 failed with a permanent error.

**Cause.** The line for the look at the history had a bound of its own, below what admission lets in.

**Fix.** That bound is gone, since each is an admitted HTLC. A keysend now fails only if none has been decided for 30 s, and then with a temporary error.

**Test.** `a_burst_of_keysends_waits_for_as_long_as_the_history_keeps_answering`, seen to fail.

**Cost.** None.

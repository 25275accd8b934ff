# notary 1: a burst of keysends was refused past 1,024

Rank 2. Fixed.

**Found** by an independent tester, a model. Of 1,800 keysends beside slow disks, up to 679 failed with a permanent error.

**Cause.** The line for the look at the history had a bound of its own, below what admission lets in.

**Fix.** That bound is gone, since each is an admitted HTLC. A keysend now fails only if none has been decided for 30 s, and then with a temporary error.
So does one that finds no room for its invoice, or a history that cannot be read. Those got the permanent error too.

**Test.** `a_burst_of_keysends_waits_for_as_long_as_the_history_keeps_answering`, seen to fail, and `a_keysend_that_the_node_has_no_room_or_history_for_may_be_tried_again`.

**Cost.** None.

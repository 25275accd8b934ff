# chase 3: a takeover failed forwards whose sibling came back late

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A peer reestablished 31 channels over 8 s. A third of the forwards that needed the one with the balance failed as `no-balance`.

**Cause.** A sibling that was not reestablished counted for only 2 s.

**Fix.** The forward waits in its own line while such a sibling has its balance, and is tried again as that returns. It no longer moves to one that may never return.

**Test.** `a_forward_waits_for_a_sibling_that_is_reestablished_late_but_not_for_ever`.

**Cost.** If the peer never brings that sibling back, the forward fails once the channel counts as stalled, after 45 s.

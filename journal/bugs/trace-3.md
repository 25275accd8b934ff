# trace 3: a few broken connections lock an honest peer out of opening

Rank 3. Narrowed eightfold.

**Found** by a tester, a model, on the real programs. LDK forgot 128 openings at four or five breaks, and each later one was refused.

**Cause.** Channels that had closed unconfirmed counted against their peer for 2,016 blocks.

**Fix.** Up to 896 of them do not. They still count towards the bound for all peers. None is evicted, since its funding may yet confirm.

**Test.** `openings_that_closed_unconfirmed_do_not_lock_their_peer_out`. `nor_do_over_a_thousand_of_them` is expected to fail.

**Cost.** Strangers need fewer node ids to fill that bound. Ids were free already.

# ops 17: the store stays full after the missing host returns

Rank 2. Fixed, partly with [quota 1](quota-1.md).

**Found** by an independent tester, a model.

**Showed.** History that had waited for an absent host was saved, and the node went on refusing payments for as long as it was watched.

**Cause.** Room was judged by the last checkpoint's image. A large one made the store count as nearly full, and kept the next from starting.

**Fix.** The log is told what a checkpoint would take now: the channels and the history as measured, and the rest at its last size.

That was not enough: operators' calls went on adding history until not even a small checkpoint fitted. Changes now wait while history waits in a
nearly full store.

**Test.** `a_state_that_has_shrunk_gets_its_checkpoint_and_takes_payments_again`, in `crates/log`. The lab's
`bursts_of_held_payments_leave_a_small_store_room_to_settle_them` failed in this way before the fix. The second part has only the tester's script,
which was wrong without it and is right with it.

**Cost.** In that state, changes other than `close`, `vouch` and `handover` are refused after 10 s, until the host returns or the quota is raised.

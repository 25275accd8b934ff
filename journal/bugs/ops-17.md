# ops 17: the store stays full after the missing host returns

Rank 2. Partly fixed, with [quota 1](quota-1.md).

**Found** by an independent tester, a model.

**Showed.** History that had waited for an absent host was saved, and the node went on refusing payments for as long as it was watched.

**Cause.** Room was judged by the last checkpoint's image. A large one made the store count as nearly full, and kept the next from starting.

**Fix.** The log is told what a checkpoint would take now: the channels and the history as measured, and the rest at its last size.

**What stays.** Operators' calls still add history while the store is nearly full. If they fill it to 31/32 before the host returns, not even a
small checkpoint fits, and only a higher quota ends that. The tester's script gets there, and is still wrong.

**Test.** `a_state_that_has_shrunk_gets_its_checkpoint_and_takes_payments_again`, in `crates/log`. The lab's
`bursts_of_held_payments_leave_a_small_store_room_to_settle_them` failed in this way before the fix.

**Cost.** None.

# core 4: a starved worker can stop the lease's thread

Rank 2. Partly fixed: for the locks that workers hold, and not for a stall of the machine.

**Found** by a test of 0.5.0, which was then given a longer lease.

**Showed** again once in `rolling_trouble`, beside the other tests: with no fault under way, the kernel timer killed an active whose lease
thread had real-time priority, and the run had 11 takeovers for a limit of 10. With the default lease put back,
`an_active_that_is_starved_of_cpu_hands_over` failed 3 times in 20, as `lease-expired`.

**Cause.** Priority inversion. The real-time thread waited for ordinary ones, which a busy host may not run for a whole lease: for the log's queue, its
published view, the gate's lists, the lock inside its wake-up, the pool of the HTTP client that it shared, and at parking for each sender's pass. Which of
these killed that one run of `rolling_trouble` is not known.

A stall of the machine itself can do the same, and no lock cures that. A real-time thread that shared nothing and woke every 5 ms was over 20 ms late twice in
64 minutes, at load averages of 30 to 240: by about 0.29 s and 0.12 s. The first is longer than the default lease. Their cause is not known.

**Fix.** Those locks and the passes are futexes with priority inheritance (`crates/log/src/priority.rs`), so their holder runs as soon as the lease waits for it.
The wake-up is an `eventfd`, and the thread has an HTTP client to itself. An earlier attempt only made workers take the queue's lock less often, and did not suffice.

It still takes Tokio's own locks for an instant, to wake an API call or to have the mark saved. Without real-time priority there is nothing to lend.

**Test.** `an_active_that_is_starved_of_cpu_hands_over` has the default lease again, and passed 30 times in 30. `a_sender_that_parking_waits_for_runs_ahead_of_other_work`
and `the_owner_of_a_lock_that_the_lease_needs_runs_ahead_of_other_work` read the holder's priority from the kernel.

**Cost.** Two more atomic operations for each lock and each send. Not measured.

**A wrong guess.** Stalling the store beside starved workers was meant to show a death at parking. It showed none in 25 parkings of the old code: with no
commits, workers have nothing to send.

**Why a stall of the machine stays.** The kernel ends a holder that has missed its deadline, because it cannot know that no standby has taken over, and a
process that wakes between its last check and a send would break the fencing. A longer lease only moves the limit, and delays every takeover.
`a_stall_of_every_instance_still_costs_a_takeover` shows it, and fails once that no longer happens.

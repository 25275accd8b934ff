# votes 1: the third fault in an hour is not handed over for a minute

Rank 2. Partly fixed: a fault early in a turn still waits. The fix of [fence 12](fence-12.md) caused it, and no release had it.

**Found** by an independent tester, a model.

**Showed.** Each host's bitcoind was restarted in turn, or its uplink cut. The third time, the active stayed beside two sound standbys, and no payment settled for 35 s and 45 s.

**Cause.** The one back-off took any two yields within an hour for a fault that follows the lease.

**Fix.** A loss of the peers or of the source is a new fault if the active passed that same test a twelfth of the hold into its turn. A fault that comes with the lease
never does, and one that comes later still slows down, to a handover in 80 s.

**Test.** `a_new_fault_on_a_host_that_has_served_well_waits_for_no_back_off`, which failed first.

**The other counts.** A third stuck thread, stale source or starved CPU, or flapping, is new if the turn has had an unbroken calm of that twelfth and 12 s more, which is the
longest that such a fault can go without a sign. Slow links are new if commits were quick that far into the turn. `nor_does_a_third_fault_of_its_threads_or_links` failed first.

**Left then.** A third fault within 17 s of the second handover could not be told from one that follows the lease, and waited out the hold.

**Attempt.** With a calm of 1 s enough to make a fault new, that third fault is handed over at once. But a fault that comes with the lease and shows only after 10 s, as a
stuck thread does, then moved the lease six times in about a minute of virtual time, and not twice. Until its signs are due, the two look the same to every host.

**Second fix.** That attempt went by the absence of signs. Finished work needs no such wait: a stuck thread or a lost chain is new if every worker and the chain thread ended a turn
that twelfth into the active's, at the chain's tip. `a_third_fault_early_in_a_turn_waits_for_no_back_off` failed before and passes unchanged, and
`a_thread_that_hangs_with_the_lease_is_no_new_fault_for_showing_late` is the case that defeated the attempt. This was run only in virtual time.

**Third fix.** A host that had the same fault as a standby shows that it does not come with the lease. If that host has recovered, a third loss of the peers or the source is now handed to it at once.
It may only have been slow to recover, so this skips the first hold and no later one. `a_third_fault_in_the_first_seconds_of_a_turn_waits_for_no_back_off`, which was expected to fail, passes with the same faults.
The cost is one more needless handover: `a_fault_that_follows_the_lease_and_lingers_gets_one_more_handover`.

**Left.** A third fault in the first 5 s of a turn, or 17 s for a lack of CPU, stalled connections and flapping, if no standby has had it. Without some such time there is no back-off.
`nor_does_it_if_the_first_two_ended_with_their_turns` is expected to fail. A cap on the hold would not do: until the lease has moved, that fault looks to every host like one that follows the lease,
which would then pass it round at the cap for ever.

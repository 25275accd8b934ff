# votes 1: the third fault in an hour is not handed over for a minute

Rank 2. Fixed. The fix of [fence 12](fence-12.md) caused it, and no release had it.

**Found** by an independent tester, a model.

**Showed.** Each host's bitcoind was restarted in turn, or its uplink cut. The third time, the active stayed beside two sound standbys, and no payment settled for 35 s and 45 s.

**Cause.** The one back-off took any two yields within an hour for a fault that follows the lease.

**Fix.** A loss of the peers or of the source is a new fault if the active passed that same test a twelfth of the hold into its turn. A fault that comes with the lease
never does, and one that comes later still slows down, to a handover in 80 s.

**Test.** `a_new_fault_on_a_host_that_has_served_well_waits_for_no_back_off`, which failed first.

**Left.** A third stuck thread, stale source, slow link or starved CPU within the hour still waits out the hold.

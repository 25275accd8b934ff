# Two fixed entries that lose the active together take calls for 12 s

Rank 2. Fixed.

**Found** by the [simulation of lasting faults](../lasting-faults.md), which a model wrote.

**Cause.** A proxy cuts the connections of a host that withdraws, so a relay that hears one other host outwaited any takeover. It did not know that none was coming.

**Fix.** Its standby knows: the store shows a host renewing the lease whose relay is silent, or no quorum is in reach while arbiters could make one elsewhere. The greeting says so in a new last field, and the relay withdraws after 6 s.

**Test.** `two_hosts_that_are_cut_off_together_stop_asking_until_the_cut_ends`, `so_do_two_that_have_lost_the_arbiters_too`, and the simulation, which no longer allows for it.

**Cost.** With arbiters, one host lost and no quorum, a proxy cuts the connections after 6 s, not 12.

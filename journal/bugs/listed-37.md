# listed-37: seed 15095 of `together` ended in `Flapped`

Rank 3. Fixed.

**Found** by the simulation, as [a lead](leads.md#from-the-work-on-backs-1). Later code gives that seed another run, so it was traced on 06ffb359.

**Trace.** The store was away for 4 s, and came back with doubt. A standby's two probes that it had held for a second each counted for 64 of the 80 ms that show a holder gone. Probes pass a notice of doubt, and
renewals do not: the living holder was refused twice while it weighed the notices. The standby's first swap was refused too, and its second won.

**Fix.** A swap that doubt refuses begins the run of probes anew, as a full store does. With that one line the seed passes on 06ffb359.

**Cost.** If the store comes back with doubt, a takeover waits for one more probe to commit, or for a whole run of them if the silent holder still answers its port. A run is at most 200 ms on a quick store.

**Test.** `probes_do_not_show_that_a_holder_is_gone_if_doubt_has_refused_its_renewals`. The other failures of that lead were not looked at.

# store 6: a leader whose disk hangs keeps the lead

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as a store that committed nothing beside two sound hosts, with one link cut or with syncs of 60 ms.

**Cause.** The lead passed only to a disk of at most 30 ms, and only if the leader itself heard the third.

**Fix.** A leader that is stuck for 2 s passes the lead to a whole member that hears the third, if the disks that it knows of take
less than half its own time. With the third gone it keeps the lead.

**Test.** `a_leader_whose_disk_has_stopped_passes_the_lead_on_over_a_cut_link_or_to_a_slow_disk`, seen to fail without the fix.
Both scripts are right.

**Cost.** None known.

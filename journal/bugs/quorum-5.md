# A leader that could not commit kept the lead

Rank 2. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** The leader was cut from both arbiters, and one follower's disk hung. Nothing committed, beside three sound members. With three members, a cut link and syncs of 1.2 s on the leader made each invoice take 10 s.

**Cause.** A leader stayed while a quorum answered heartbeats, which need no disk. It passed the lead only if its own disk was stuck.

**Fix.** `pace_of` gives the slowest sync in the quickest quorum that a member could have, from the reports that 0.7.0 already sends. The leader passes the lead to a member that would be twice as quick, and lets an active draw it only to a host that is known to be quick. A leader that leaves, or is replaced, picks its successor in the same way. A successor's pace is a guess where it rests on members that the leader does not hear, so a lead that comes back stays for 4 s.

The new simulation found two more ways to stop a sound quorum, which are fixed too:

- Seed 247: the lead was offered to a member that was then cut off. The offer lasted until the log had committed, which needed that member. It now ends once the successor is missing or stalled.
- Seed 2009: a restarted member had met only the leader. Its acknowledgements and the quorum's voided each other, round after round. The leader now counts such a member's only as far as the log has committed, as if the rest were lost, which the model already allows.

**Failed.** Doing that to a member that the leader was still probing. In seed 46909 the probe then did not end for 8 s, so that member could not have taken the lead.
The simulation at first allowed no late election at all. It now allows the active to draw the lead once, as it rightly did in seed 55763.

**Tests.** `a_leader_that_needs_a_hung_disk_passes_the_lead_and_does_not_get_it_back`, `a_leader_that_needs_its_own_slow_disk_passes_the_lead_to_one_that_does_not`, `a_member_that_has_met_only_the_leader_slows_no_commit`, and `store-lasting`.

**Cost.** None in the protocol. A leader of 0.7.0 still has the bug.

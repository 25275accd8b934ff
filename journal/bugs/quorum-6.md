# A dead link between two members showed nowhere

Rank 2. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** Hosts 2 and 3 did not reach each other. Every command called the cluster healthy, and the restart of host-1 that `picket status` called safe stopped the node. Arbiters whose firewalls kept each other out were added too.

**Cause.** Each member reported whom it heard, and nothing read that. Newcomers were tested only against the members that stay.

**Fix.** Whoever gathers the reports compares them. `picket store status`, `picket status` and `picket upgrade check` name two healthy members that do not hear each other, and `PicketStoreLinkDown` fires. Newcomers are tested against each other. A member's own health is as it was, since the active counts disks by it.

**Test.** `a_dead_link_between_two_healthy_members_fails_the_status`.

**Cost.** None.

# notary 2: one full disk keeps another machine from being replaced

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** Of five, with a host dead and an arbiter's disk full, `picket members replace` waited for ever for that arbiter's port to be open.

**Cause.** The check of links covered every member that answered. One that has failed answers for itself, and closes its port to the others.

**Fix.** It is left out, like one that is off. The store's leader still guards the quorum.

**Test.** `no_link_is_awaited_to_a_member_that_has_failed` tests the choice of links. The tester's script shows it on a cluster, also if the full disk is a host's.

**Cost.** None.

# books 7: with two disks short, the node reads no peer but is ready

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A forward got no answer, while `/health/ready` was 200, `picket status` exited 0 and `picket history` had no outage.

**Cause.** The workers acted on the disks, and the vigil looked only at the quota.

**Fix.** The vigil reads the same figure. It is trouble from the moment at which forwards fail, and a `store-full` outage while no
peer is read.

**Test.** `two_full_disks_make_the_active_unhealthy_and_the_outage_outlives_its_epoch`.

**Cost.** None.

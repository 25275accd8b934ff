# The lab blames the second holder of a lost epoch

A bug of the lab's. Fixed.

**Found** by a tester, a model, in 7 of 108 runs that put two hosts back on old disks: packets came from an instance "that held no epoch".

**Cause.** The old disks had lost an epoch, whose number was then used again. The lab knew epochs by number, and kept the first holder.

**Fix.** It knows them by number and holder. The second holder supersedes all before it, so two that act together are still caught.

**Test.** `an_epoch_that_old_disks_lost_can_be_held_again`, seen to fail.

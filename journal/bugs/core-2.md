# core 2: after a power loss on slow disks, forwarding takes 12 to 20 s to resume

Rank 2. Open.

**Found** by the check of 0.5.0, on disks of 22 operations a second, in six runs of six.

**Cause.** Some member must read the state, and each payment then needs about ten commits in turn: see [store-cold-start](../store-cold-start.md).

**Fix.** None has been tried since 0.5.0. `experiments/slow-disk-drain.patch`, which gave 11.3 to 13.7 s, no longer applies. [Core 6](core-6.md) changed the lease on slow disks,
and this case has not been timed since.

**Test.** None yet.

# keeper 1: a second backup made recovery miss a cheat

Rank 1. Fixed.

**Found** by a tester, a model, on 0.7.0. Hosts were put back from snapshots, ran and halted. Given one of them beside a later backup,
`picket recover close-all` said "Done", and left 15,000,000 sat to a cheat that the backup alone punished.

**Cause.** Each channel came from the copy with the highest epoch, which an old store gets by running.

**Fix.** Every copy's version of a channel is tried against the confirmed commitment, and each adds the claims that no other has made.
Preimages are pooled by hash, since two histories reuse HTLC numbers. One copy's secret also works with another's HTLCs. Disks under
`store/damaged` count as copies. An unusable copy no longer stops the others, and the run then exits 1. Whatever is given up is named with its amount.

Choosing a version by the peer's revocations was rejected: a channel that went on in both histories has no newest one.

**Test.** `one_more_copy_never_recovers_less`, on 40 seeded pairs of forked histories. **Cost.** One plan for each copy of a closed channel.

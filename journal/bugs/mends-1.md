# mends 1: after an override, a member that only lagged is said to contradict the leader

Rank 3. Open. It came with the fix of [store 8](store-8.md).

**Found** by an independent tester, a model.

**Showed.** A member whose log was a prefix of the leader's set its disk aside, which that fix accepts. But the reason that it gave was that
the leader contradicts its committed entries, so the operator reads that the override lost writes.

**Cause.** In `crates/consensus/src/member/forks.rs`, "cannot tell" gives the same `Damage::Forked` as a true contradiction.

**No fix has been tried.** It could have a reason of its own.

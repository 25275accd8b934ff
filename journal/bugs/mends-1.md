# mends 1: after an override, a member that only lagged is said to contradict the leader

Rank 3. Fixed. It came with the fix of [store 8](store-8.md).

**Found** by an independent tester, a model.

**Showed.** A member whose log was a prefix of the leader's set its disk aside, which that fix accepts. But the reason that it gave was that
the leader contradicts its committed entries, so the operator reads that the override lost writes.

**Cause.** In `crates/consensus/src/member/forks.rs`, "cannot tell" gives the same `Damage::Forked` as a true contradiction.

**Fix.** It has a reason of its own, `Damage::Unproven`. The disk is still set aside: its last entries may have committed without its knowing.

**Test.** `after_an_override_a_member_that_only_lagged_is_not_said_to_be_contradicted`.

**Cost.** None.

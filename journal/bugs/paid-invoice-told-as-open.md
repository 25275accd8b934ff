# A resumed stream told a paid invoice as open

Rank 2. Fixed, and never released.

**Found** by a tester, a model, on a cluster.

**Showed.** A client that has seen no payment resumes with `settle_index` 0. An invoice that was added and paid while it was away came as `OPEN`, and never as paid. A cancelled one came as `OPEN` too.

**Cause.** Each replayed invoice was shown as it had been added, on the assumption that its payment would follow.

**Fix.** Only one whose payment will follow is shown so.

**Test.** `subscriptions.rs` in `crates/api/tests/api`, seen to fail.

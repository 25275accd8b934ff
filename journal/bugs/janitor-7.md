# janitor-7: `upgrade check` passes edits that break the host

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** With `ports.health` or `ports.api` on a port that is taken, the check passes and the instance does not start. With the other two hosts swapped in `cluster.hosts`, it passes and the member reaches neither.

**Cause.** `crates/node/src/upgrade/mod.rs` tries no changed port, and by reading does not compare who answered with its seat.

**Suggested,** and not tried. Do both.

# tenant-4: a container that waits ignores SIGTERM

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** A node that could not unseal still ran 30 s after the signal, so a drain takes the whole 90 s. `picket tower` as process 1 ignored it too.

**Cause.** The kernel gives process 1 no signal that it does not handle. Both parents listen only after their waits, and the tower never.

**Suggested,** and not tried. Exit on those signals from the start of `main`.

# books 5: after a restart, history calls hang and segments pile up in the store

Rank 2. Partly fixed.

**Found.** By an independent tester, a model.

**Showed.** With 127 MB of history and 25 ms syncs, calls hung for 58 s.

**Cause.** The check at start synced each segment and slept, under the lock of every query, on the thread that releases segments.

**Fix.** The check syncs nothing that is sound, holds no lock, and has its own thread. `/health/standby` waits for it, so after a
rolling restart the new active has finished it.

**Test.** The tests of fence 1 and books 1 cover the design; none times a start. Both scripts are right.

**Cost.** See books 1.

**Left.** A host that takes over before its check has ended still reads and hashes the rest for its first query. Summaries are not
kept on disk.
`the_first_report_after_a_start_reads_only_the_segments_of_its_period` is expected to fail. Stopping at the first segment
that is older than the period was rejected: history that 0.5.0 dated by a slow clock would then hide what came before it.
Summaries on disk would have to be trusted unverified, since the log vouches only for the segments' own bytes, or be named by the log in a record that 0.5.0 cannot read.

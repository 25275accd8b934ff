# books 5: after a restart, history calls hang and segments pile up in the store

Rank 2. Fixed, from format level 2.

**Found.** By an independent tester, a model.

**Showed.** With 127 MB of history and 25 ms syncs, calls hung for 58 s.

**Cause.** The check at start synced each segment and slept, under the lock of every query, on the thread that releases segments.

**Fix.** The check syncs nothing that is sound, holds no lock, and has its own thread. `/health/standby` waits for it, so after a
rolling restart the new active has finished it.

**Test.** The tests of fence 1 and books 1 cover the design; none times a start. Both scripts are right.

**Cost.** See books 1.

**What that left.** A host that took over before its check had ended still read and hashed the rest for its first query. Stopping at the first segment
that is older than the period was rejected: history that 0.5.0 dated by a slow clock would then hide what came before it. Summaries on disk would have had to be trusted unverified.

**The end of it.** At level 2 the summaries are the index of [runs](../history-tables.md), which the log vouches for. A first query reads the few segments that are not folded, and the blocks of its period.
`the_first_report_after_a_start_needs_only_the_runs_of_its_period` deletes the older runs. It replaces the test that was expected to fail, which allowed one segment to be read.
Level 1 may store nothing new, and stays as it was.

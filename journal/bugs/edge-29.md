# edge 29: some commands of `bos` and one page of LNDg fail

Partly fixed: `PendingSweeps` is [answered now](../everyday-calls.md), though LNDg was not run again. `bos report` [gets a backup](../calls-for-tools.md) and ends without an error, but printed nothing in its one trial.

**Found** by a model that read the code and the journal.

**Evidence.** `bos report` wants LND's channel backups, and LNDg's balances page `PendingSweeps`. Both get `UNIMPLEMENTED`, which is true, and an empty answer would be a wrong one. Adding them is a feature.
With a peer that is not in the graph, it is `bos` itself that crashes; what it misses was not traced. The [reference](../../docs/reference/api.md) lists all four. They were not run again.

**Test.** `the_calls_behind_bos_report_are_answered` passes. None shows the crash in `bos`.

# core 12: opening the whole log holds up a member's appends

Open.

**Found** by a model that read the project's own documents.

**Showed** twice as a wait of over 2 s after a start from the log's end on a slow disk, where it usually takes under 30 ms ([the runs](../store-cold-start.md#results)). It was not seen again, nor timed.

**Cause.** `Log::reopen` holds the engine's lock while it closes one engine and opens the next. raft-engine allows one for a folder, and neither step can be left out. Why they were slow is not known.

**Bearing.** It happens once after a slow start, and stops commits only if a third host is missing too. Nothing is lost.

**Tried.** Opening the next engine first, and taking the lock only to swap them. raft-engine refuses with "Failed to lock file", and three tests of the log's end failed. Without
its lock the new engine would miss the appends that were made while it read.

**Not tried.** Reading the older entries without an engine, which needs a reader of our own for raft-engine's format, and keeping the first engine, which could never free the files that it was not shown.

**Test.** `appends_go_on_while_the_whole_log_is_opened` stalls the opening, and is expected to fail.

# core 12: opening the whole log holds up a member's appends

Fixed.

**Found** by a model that read the project's own documents.

**Showed** twice as a wait of over 2 s after a start from the log's end on a slow disk, where it usually takes under 30 ms ([the runs](../store-cold-start.md#results)). It was not seen again, nor timed.

**Cause.** `Log::reopen` held the engine's lock while it closed one engine and opened the next. raft-engine allows one for a folder, and neither step can be left out. Why they were slow is not known.

**Bearing.** It happens once after a slow start, and stops commits only if a third host is missing too. Nothing is lost.

**Tried.** Opening the next engine first, and taking the lock only to swap them. raft-engine refuses with "Failed to lock file", and three tests of the log's end failed. Without
its lock the new engine would miss the appends that were made while it read.

**Fix.** The first engine stays. A second one reads the older entries, from a folder of empty files with the same names, for which `View` opens the real ones read-only.
It may miss the appends that are made meanwhile, since it is asked only for entries that had committed before. The lock around the engine is gone.

**A wrong guess** was that the first engine could never free the files that it was not shown. It is shown each as empty, and so frees them too soon: at an image
that is saved while the old entries are still being applied. So nothing is trimmed until an image reaches what is in view.

**Cost.** raft-engine counts only the bytes in view, so that one file can grow to 1 GB in place of 512 MB.

**Tests.** `appends_go_on_while_the_whole_log_is_open` replaces the test that stalled `Log::reopen`. `the_end_and_the_rest_are_the_whole_wherever_a_file_begins` covers the trimming.
The pause itself was too rare to measure again.

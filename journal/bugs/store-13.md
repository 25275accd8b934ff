# store 13: a history segment whose sync failed counts as saved

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** With the hosts' thin pools full for 3 s, 660 recorded actions were gone after a clean restart.

**Cause.** The file got its name before its sync. The next try read it from the page cache and synced it again, which succeeds and
writes nothing.

**Fix.** A draft is synced before it is renamed. `held` covers only segments that this process wrote and synced itself, and falls
back if such a file goes.

**Test.** `a_file_that_this_process_has_not_synced_is_written_anew_before_it_is_held` failed with the fix taken out. The script's
set-up waits for a segment file while the pool is full, which no longer appears, so it reports that it did not run. A copy that
also accepts the logged write error is right, and is wrong on 0.5.0. On 45d5f60 it was right again, with all 640 actions there.

**Cost.** A start rewrites the segments that the log still carries.

**Left.** A failed sync that 0.5.0 has already counted is found only once the page cache has dropped the file.

# fence 1 = books 3: one full or hung disk on the active stops penalties, payments and reports

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** 5 of 5 cheats were not punished in whole, `pay` and every report failed or hung, and the host stayed ready.

**Cause.** Every read first wrote the segment, under the lock of the writer.

**Fix.** Reads never write and share no long lock. They take a segment from the log, the disk or another host, and give up on the
disk after 2 s. Saving, checking and releasing segments have a thread each. A disk that fails or hangs fails `/health/ready`, and
shows in `status` and an alert.

**Test.** `a_disk_that_takes_no_writes_answers_every_query_and_holds_nothing` failed with the write put back into reads.
`a_read_that_hangs_is_answered_by_another_host` covers a hung read, and was seen to hang without the time limit. All six scripts are right.

**Cost.** A thread for each file that is read. The active does not hand over for this, since it does all its work.

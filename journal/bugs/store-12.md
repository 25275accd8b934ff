# store 12: `store head` calls a loading disk empty; lack of inodes has no stated cause

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** as "its disk is empty" of a sound disk, and as an error that ended in "open".

**Cause.** Any failed read was given that text. raft-engine's files drop the system's error.

**Fix.** The command asks the member for its report, and says "empty" only if it has loaded and holds nothing. The log's files are
now opened by the store's own code, which keeps the error.

**Test.** The script for `head` is right. The tests are `head_does_not_call_a_disk_empty_that_is_still_being_read` and
`a_lack_of_inodes_is_named`.

**Cost.** None.

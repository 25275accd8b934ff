# audit-4: an arbiter that is short of disk deletes its deposits

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** With a host off, both arbiters fell short of room, and after a merge kept none of the 46 MB that they had held for it. No row was lost.

**Cause.** A file that a fold or a merge replaced is removed whether or not that arbiter holds its successor.

**Fix.** Not attempted.

**Test.** None yet.

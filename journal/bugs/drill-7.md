# drill 7: the only copy of a history segment is overwritten

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** A host returned with the newest data after an override. Its store was kept, but its first segment was replaced by
that of the other history, and the books were lost for good.

**Cause.** Any file whose hash differed from the log's was taken for damage.

**Fix.** No file is overwritten by other bytes. It moves to `history/aside`, under its hash, and is moved back if a log names
that hash again. Writing nothing while a mark is against the store was not needed, and would not cover a host whose mark is
gone.

**Test.** `another_history_destroys_no_segment_and_the_first_gets_its_own_back`, seen to fail.

**Cost.** 1 MB for each displaced file, until the operator deletes it. A host that runs 0.5.0 still overwrites.

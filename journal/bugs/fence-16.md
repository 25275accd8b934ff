# fence 16: one peer that still answers hides a cut from all the others

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The active lost 11 of its 12 peers, and kept the lease.

**Cause.** The test passed if any peer answered.

**Fix.** A test gives the share that answered, and a standby is better with over twice the active's. See [fence 12](fence-12.md).

**Test.** `each_fault_moves_the_lease_once_to_the_one_host_that_is_free_of_it`, `each_target_that_answers_is_named_once`.

**Cost.** While half or fewer answer, all 16 are tried twice a second. An active that still reaches half keeps the lease.

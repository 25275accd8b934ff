# A doubt was forgotten if its record was torn

Rank 1. Fixed.

**Found** as a lead by a model that read the code of 0.7.0. It was reproduced on the production holder and standby, but not on the programs.

**Showed.** A holder began in doubt, and died once the first of its record's three batches had committed. Its successor was told that there was no doubt, and would have closed channels from a state that may be old.

**Cause.** A successor took any batch of that epoch as proof that the doubt was logged, while its reader dropped the torn record. The record names each closed channel that the chain has not yet settled, so several thousand of those pass a batch's 256 KiB.

**Fix.** The proof is now a whole record.

**Rejected.** Logging the doubt apart from the list of closes that stand. A torn list would then hold back those closes.

**Test.** `a_doubt_passes_on_until_the_whole_of_its_record_has_committed`.

**Cost.** None. A successor of 0.7.0 still has the bug.

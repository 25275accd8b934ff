# listed-4: arbiters' history was never read back

Rank 3. Fixed.

**Found** by a model that read the journal.

**Cause.** A deposit counted as held by its name alone.

**Fix.** The active compares each with its own copy, once a day and after a takeover. One that differs is removed, and so given again.

**Cost.** Those reads, for at most a fifth of the time, and only while arbiters hold anything.

**Test.** `an_arbiter_keeps_htlcs_until_it_has_their_run_and_its_damaged_files_are_replaced`.

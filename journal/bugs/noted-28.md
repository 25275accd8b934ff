# Recovery waited for a source that hangs

Rank 2. Fixed for broadcasts.

**Found** by a model, by reading.

**Showed.** It was not run.

**Cause.** Each round waited for every source to take every transaction, at up to 10 s each.

**Fix.** Each source has a thread for its broadcasts. A round waits 5 s for them, and the next round ends what is left. A source that drips a block of its own still takes up to two minutes of a round, and one that answers nothing 5 s.

**Test.** `a_source_that_hangs_on_broadcasts_is_left_behind` in `crates/recovery`.

**Cost.** None.

# keeper 3: a file-by-file backup could not punish HTLCs from before it began

Rank 1. Fixed.

**Found** by a tester, a model, on 0.7.0. A segment was sealed between the copies of `node` and `store`, and a cheat kept 2,000,205 sat.

**Cause.** The replay of the copy's log built that segment, dropped it at `Change::Saved`, and looked for a file that the copy lacks.

**Fix.** The replay keeps every retired HTLC that the log carries, in an entry or in an image. A log that was trimmed during the backup has lost
them, so the guide now says to copy `store` first. Even then the second stages are punished: see [keeper 2](keeper-2.md).

**Test.** `a_cheats_htlc_is_found_in_a_log_that_has_saved_it_or_in_an_older_copy_or_else_is_named`. **Cost.** Memory for those HTLCs.

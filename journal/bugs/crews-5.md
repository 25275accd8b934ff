# crews 5: a second write-off is refused if the first one's record is lost

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** when segment 3 was written off, and segment 6, which recorded that, was then lost. `write-off-history` failed with
"segment 3 is missing" until the active was restarted.

**Cause.** The first walk of `write_off` passed over 3 on the word of 6's summary in memory. The second passed over 6, and so met 3.

**Fix.** The write-offs that a lost segment recorded are logged again, with the hashes that they vouched for.

**Test.** `a_write_off_outlasts_the_loss_of_the_segment_that_records_it`, seen to fail with the fix taken out.

**Cost.** The earlier segment is named again, with the date of the second write-off, as it is after a restart.

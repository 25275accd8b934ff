# crews 4: a segment that is damaged in place on all hosts cannot be written off at once, and raises no alert

Rank 3. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs. Damage one segment of history on all three running hosts, and keep its size. `payments` and `pay` fail
with "segment 3 is missing or damaged on all three hosts", and point to `picket write-off-history`. That answers "no segment of
the history is lost on all three hosts". `status` is clean and `picket_history_lost` is 0, against the runbook, until the daily
scrub or a restart.
In one run on a later build, the write-off still refused and `status` exited 0, though it gave the loss as one standby's reason.

**Cause.** A reader's `Error::Lost` does not reach `Kept`. `mend` and `write_off` (`crates/history/src/loss.rs`, `was_lost ||
!disk.has`) look only at the file's size.

**Fix.** A host no longer counts a file as sound once a read of it has failed, whether for its own query or for another host. The next check, within a second or so,
reads it again, and fetches it or counts it as lost. A write-off reads every segment that does not count as sound.

**Test.** `damage_in_place_that_a_reader_meets_is_lost_on_each_host_and_can_be_written_off_at_once`, seen to fail. The tester's case `rot` is right.

**Cost.** A host hashes each segment that it serves. Damage that nobody reads is still found only by the daily check.

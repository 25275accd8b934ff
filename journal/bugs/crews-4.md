# crews 4: a segment that is damaged in place on all hosts cannot be written off at once, and raises no alert

Rank 3. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs. Damage one segment of history on all three running hosts, and keep its size. `payments` and `pay` fail
with "segment 3 is missing or damaged on all three hosts", and point to `picket write-off-history`. That answers "no segment of
the history is lost on all three hosts". `status` is clean and `picket_history_lost` is 0, against the runbook, until the daily
scrub or a restart.
In one run on a later build, the write-off still refused and `status` exited 0, though it gave the loss as one standby's reason.

**Cause.** A reader's `Error::Lost` does not reach `Kept`. `mend` and `write_off` (`crates/history/src/loss.rs`, `was_lost ||
!disk.has`) look only at the file's size.

**Fix.** The tester suggested none. The cause points to recording a reader's verdict in `Kept`.

**Test.** None.

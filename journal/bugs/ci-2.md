# ci 2: a test of the API's handover failed on a busy machine

Rank 3. Fixed. The fault was the test's.

**Found** by a model that was fixing other bugs, once, in `a_command_of_several_calls_goes_on_at_another_host`.

**Showed.** The command's second call was answered by the old active.

**Cause,** by reading. The test let the first call end 200 ms after it had *started* `picket handover`. If that command took longer to reach
the active, no handover had begun, and the old active rightly answered.

**Fix.** The first call stays in progress until the handover has been accepted and the old active's port has closed. A handover waits for a call for only 500 ms, so an attempt that the machine held up for 450 ms is set up anew, if it made no second withdrawal. The assertions are the same.

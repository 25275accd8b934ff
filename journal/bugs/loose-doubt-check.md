# The check let any channel's doubt excuse a waiting forward

A bug of the checker. Fixed, but for what is left.

**Found** by a model that read the history of the tests.

**Showed.** Since `f69c4f66`, a payer could wait for a closed channel if any channel was in doubt at any time after an outage had begun.

**Cause.** The client recorded only how many channels were in doubt.

**Fix.** It records the state of each. A host must show a new doubt between that outage's start and the next one's. From then on, every list that has the closed channel must have it in doubt.

**Test.** The class `Doubt` in `lab/check/test_forms.py`. Four cases failed with the loose rule: another channel's doubt, one that ended, an earlier outage's and a later one's.

**Cost.** About 2 MB more of record a minute. `judge` no longer reads records that have only the counts.

**Left.** `picket channels` omits a closed channel, so one that closes during the outage is never shown in doubt. A doubt falls on all channels at once, and the check infers it from the others.
The record does not show whether the log accounts for a close, so the check does not ask that such a wait ends at six confirmations.

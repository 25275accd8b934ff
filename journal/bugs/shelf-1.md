# shelf 1: `close-all` reports a balance that a penalty took as swept before

Rank 3, display only. Fixed.

**Found** as a lead by a tester, a model, by reading.

**Showed.** In a test, a peer's penalty spent our balance on a commitment of ours. The last words said that it had been swept to
another address or to the node's wallet.

**Cause.** Any spend of a balance counted as a sweep of ours.

**Fix.** A spend by the script's other branch is counted apart, and is reported as a penalty.

**Test.** `a_balance_that_a_penalty_took_does_not_count_as_swept_before`, which failed first.

**Cost.** None.

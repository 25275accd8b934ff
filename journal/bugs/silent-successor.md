# A successor that dies before its first commit ends every connection

Rank 2. Fixed.

**Found** by a model that tested takeovers with LND, Core Lightning and ldk-node. One of eight double crashes reset all six
peers, though no session had been withdrawn. With the successor killed within 0.2 s of winning its epoch, 8 of 19 did.

**Cause.** Sessions were resumed only if the epoch just before had logged `TakenOver`, since one that has not may have changed
channels without keeping the list. But an epoch is won by a swap, and its first record takes a commit more. The model has no
such rule, and allows any prefix of an instance's records to commit, the empty one too.

**Fix.** A standby remembers which epoch wrote the last record. If that one kept the list, those after it have changed nothing.
Their probes have shown the peers new timestamps, so the successor logs a `TakenOver` for each, which moves the clocks past
theirs. That needs no new record, and 0.8.0 reads it alike. The same trial then kept every connection in 25 of 25.

**Left.** If only the first of those records commits before a third loss, the next successor resets the sessions as before.

**Test.** `a_successor_that_is_lost_before_its_first_commit_ends_no_stream`, and the fault "crashes in a row" of the trial
`streams` in `lab/interop`.

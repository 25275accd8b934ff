# A channel that is offered during a takeover is refused

Rank 3. Open.

**Found** by a model, with the trial `chores`. LND and Core Lightning were told "not in step with the chain; try again later".

**Cause.** A stream's `open_channel` reaches the successor at once, before its chain service has had its first look. An opening
that the predecessor had begun is refused too, since its keys are not logged. The connection and its payments go on, and the
second attempt succeeded each time.

**A fix** would hold the offer until that first look, as offers are held for a channel acceptor.

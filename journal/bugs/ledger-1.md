# ledger-1: a restarted standby never joined a slow store

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** With hosts 30 ms apart, or syncs of 40 ms, it said for minutes that it reached no quorum, and handovers were refused.

**Cause.** A standby joins when one of its probes is answered. Each new head dropped the probes in flight, and with overlapping writes a head always came first.

**Fix.** Until it has joined, it keeps those probes. A refusal that shows a later head than the probe expected lets it join, at the later of that head and the newest.
That is the state in which it would be had the answer come before the watch, but for a later joining, so it becomes a witness no sooner. An answer from a store that has gone back is ignored, as before.

**Test.** `a_standby_joins_although_a_newer_head_comes_before_each_answer`.

# listed-16: gossip is partial after a takeover, and is taken from three peers

Rank 3. Open, and no fix was tried.

**Found** by a model that read the manual and the journal.

**Cause.** The graph's file has no signatures, so a successor can pass on only what it has fetched again. It syncs from three peers at a time.

**Test.** None.

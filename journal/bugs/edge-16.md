# edge-16: `recover close-all` never ends on a pruned bitcoind

Rank 2. Fixed.

**Found** in an earlier review, by a model.

**Showed.** It asked the peers to close, and then repeated bitcoind's error for ever.

**Cause.** It read no block before the step that cannot be undone.

**Fix.** It fails at once unless a source gives the oldest block that it needs, and asks no peer before it has read up
to the tip.

**Test.** `the_scan_reads_from_a_source_that_has_the_channels_blocks_or_fails` covers a source that is behind. A pruned
bitcoind was not run.

**Cost.** Peers are asked later.

# units-5: `recover close-all` stays with a first source that is behind

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** It swept nothing, and blamed the peers.

**Cause.** It moved to the next source only after an error.

**Fix.** Each round reads from the highest source that is up to date and has the blocks, and broadcasts to all. A source
whose chain funds no listed channel is dropped.

**Test.** `the_scan_reads_from_a_source_that_has_the_channels_blocks_or_fails`, seen to fail with only the first source used. The
tester's script is now right.

**Cost.** None.

# fence 6: one dead bitcoind, listed first, forbids handovers for health

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The machine of each host's first `[[chain]]` was off, and all looked healthy. An active with hung workers or a flapping uplink then kept the lease
for good, beside two ready standbys.

**Cause.** A standby tried its sources in turn, so each test took the 2 s in which a connection times out. The active wanted a good test that had begun
within 1.5 s.

**Fix.** `probe` asks all sources at once. It still prefers the order of the list, but waits only 250 ms for it. A standby's latest test may also be 6 s old
now: see [fence 12](fence-12.md).

**Test.** `a_probe_does_not_wait_out_a_dead_source_that_is_listed_first`. It replaces a test that was expected to fail, and also checks the answer.

**Cost.** A standby calls every source twice a second, and not only the first that works.

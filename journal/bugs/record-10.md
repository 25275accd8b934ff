# record 10: with the wallet at its reserve, a backlog fails while the cover stands idle

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as about 1,000 of 4,000 payments failed after a takeover, with no forward out for half of the time.

**Cause.** A forward that waited for cover was tried again only once a second, in no order, and its 10 s ran on meanwhile.

**Fix.** Channels wait in one line for each direction. Cover that comes free wakes the oldest that fit. Having newcomers yield was
undone: see [coins 3](coins-3.md). The 10 s count from when the line last moved, up to 40 s in all.

**Test.** `cover_that_comes_free_is_handed_on_at_once`, seen to fail on 0.5.0. The script is right: all 4,000 settled, with the
cover idle for 1% of the time, in 28 s on a very busy machine.

**Cost.** A forward may be held for 40 s, not 10. A wallet at its reserve still bounds how many large forwards are out at once.

**Waking alone** was not enough: on a busy machine the cover was idle for 4% of the time, and 1,972 still failed at 10 s.

# fence 15: a jump of the wall clock causes a takeover

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** Off regtest, the active's clock jumped four hours ahead. It called its bitcoind "behind the chain", and handed over after 13 s.

**Cause.** The age of a source's tip was judged by the wall clock alone.

**Fix.** The active keeps a second clock for each source, which never jumps, and is set from the wall clock when the source's blocks fit that. A tip is old only
if both say so. A clock that sees blocks from over two hours in the future sets nothing. Timing the tip from when it last moved was turned down: whoever
surrounds a source could then feed it old blocks for ever. A standby has only its wall clock, since it may have been paused for days. Its complaint now names the clock.

**Test.** `after_a_jump_of_the_clock_blocks_age_as_they_did`, `a_clock_that_was_behind_is_forgotten_once_it_is_put_right`.

**Cost.** If all three hosts are paused unknown to their monotonic clocks, and the sources stay cut off afterwards, the pause does not count towards the three hours
after which forwards stop.

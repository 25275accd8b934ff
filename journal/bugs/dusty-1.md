# dusty 1: dust that waits for room fills a channel's line, and large forwards fail

Rank 3. Fixed. It came from the fix of [purse 2](purse-2.md), since which dust waits in the line of its outgoing channel.

**Found** by an independent tester, a model, by reading. Shown in a test of the router, not on separate processes.

**Showed.** Held dust filled a channel's bound, and 966 more HTLCs of dust waited for it. Then 5,000 sat was refused at once, although the channel had slots and funds for it.
It takes at least two channels whose slots are full of dust for the same one.

**Cause.** The limit of 966 counted all that waited, also dust that lacked only what a larger HTLC does not need.

**Fix.** An HTLC that is dust on neither channel is refused only if 966 of its own kind wait. Dust is refused as before.

**Test.** `a_line_that_is_full_of_dust_takes_a_large_htlc_and_no_more_dust`, seen to fail. `a_line_that_is_full_of_larger_htlcs_takes_neither_kind` guards the limit itself.

**Cost.** With no outage, a line can hold 1,932 forwards, half of them dust. A large forward that finds 966 in line has them counted.

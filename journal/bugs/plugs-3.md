# plugs 3: `picket wallet` shows `closing_sat` 0 while channels are closing

Rank 3, display only. Fixed. The fix of [tills 3](tills-3.md) caused it, and no release had it.

**Found.** By an independent tester, a model.

**Showed.** One channel was being swept. A second opening was bumped, and force-closed before it confirmed. `closing_sat` was 0,
with 5,997,556 sat closing.

**Cause.** Any parent and child of a closing channel were taken for a raised close. Here the parent was the funding transaction, so
its change came off the sum for all channels.

**Fix.** The parent must spend the funding output.

**Test.** `the_change_of_a_raised_funding_is_not_taken_for_a_close`, which failed first.
The tester's case passes on the real programs.

**Cost.** None.

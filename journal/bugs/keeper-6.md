# keeper 6: after archiving, a tool that had caught up fails

Rank 3. Open.

**Found** by a tester, a model, on 0.7.0. `ForwardingHistory` with an offset fails for good if it names a channel, or a start within an archived era.

**Cause.** Of an archived run only its total is left, so a part of it cannot be counted off. Counts for each channel and day would be a new stored format.

**Test.** `a_tool_that_began_within_an_archived_era_carries_on` is expected to fail.

# keeper 6: after archiving, a tool that had caught up fails

Rank 3. Open: no full fix is possible.

**Found** by a tester, a model, on 0.7.0. `ForwardingHistory` with an offset fails for good if it names a channel, or a start within an archived era.

**Cause.** Of an archived run only its total is left, so a part of it cannot be counted off. Counts for each channel and day would be a new stored format.

**Why no fix is whole.** To resume at an offset, the node must know how many archived forwards match the tool's start and channel. A tool may name any second and any channel. The counts for two starts a second apart
differ by that channel's forwards in that second. So whatever answers them all holds the time and both channels of every archived forward, which is most of what archiving exists to remove. Counts by day would serve only
starts at midnight. The operator's Parquet files have the rows, but may be moved or edited, and nothing vouches for them: a wrong count would skip or repeat forwards in silence, where today there is an error.

**Test.** `a_tool_that_began_within_an_archived_era_carries_on` is expected to fail.

# pilgrim-7: an old channel that the store lacks is not swept if a takeover followed its close

Rank 1. Fixed.

**Found** by an independent tester, a model. [relic-3](relic-3.md) had named the limit, and the manual had not.

**Showed.** A store was put back to before a channel of 5,000,000 sat opened, 2,100 blocks earlier. The peer closed, the node was handed over, and then the newest
`channels.json` was put in place. Nothing was swept, and there was no alert.

**Cause.** Most entries that only the list has were never funded, and stay in it for good. To spare each takeover their blocks, the search left out any that was over
2,016 blocks old. A spent funding then passed for one that never confirmed.

**Fix.** A second reader goes through the older blocks, 200 at a look, and replaces the first when it reaches the tip. So no old entry delays a new one. Each host notes in
`node/strays.json` how far it has read for each channel. That mark stays below a close until its sweep is 100 blocks deep, and below a splice that the list lacks.
Channels whose closes the history has are not read for. Pruned blocks are skipped with a warning and move no mark, so a full bitcoind can still find the close.

Logging the marks was rejected. They are facts of the chain that any host can find again, and a record would have worked only from level 5.

**Tests.** `crates/recovery/src/tests/old_strays.rs`.

**Cost.** While the list has such a channel, funded or not, a new active reads in the background the blocks since its host was last active, and 106 more. The first time,
it reads from the oldest such entry. Before that, it reads the history's closes once.

**Left.** An entry with no height, which a host can write only while it has yet to read the chain's state, is not searched for in old blocks.

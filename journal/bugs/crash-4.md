# crash 4: one chain source crashes every active with a false height

Rank 2. Fixed, except with two sources, which mainnet refuses.

**Found** by a tester, a model, on the real programs. One of two sources claimed 4,294,967,295 blocks, and there were over 40 takeovers in 20 s.

**Cause.** The fee market added to the height. It also heard only the sources near the highest claim.

**Fix.** An answer is a fault of its source if it has more blocks than headers, a height that fits no short channel id, or a time that fits no header.
The market goes by the blocks that the node has been given. A bound by the clock was rejected, since a slow clock would hide the true chain.

**Left.** With two sources, a false but possible number of headers still stops forwarding. With three, two now outvote it, since [one source's real blocks](../agreeing-sources.md) move the deadlines anyway. That takes the risk in the first row, which needs two faulty sources. Three ways were weighed at first:

| Way | Why not |
|---|---|
| Let two sources outvote one, at once or after a time | An honest source can have the headers and lack the blocks, as when its disk is full or blocks are withheld. The node would then forward at a false height |
| Have the source show its best header's work | A header names no height, so any old one passes. Only the whole chain of them proves a height, and bitcoind gives one for each call |
| Check the number against its `getchaintips` | That is safe, and catches only a source that contradicts itself |

**Test.** `a_source_that_claims_an_impossible_height_is_named_and_left_aside`.

**Cost.** None.

**Test of the rest.** `false_headers_stop_forwards_only_if_too_few_sources_outvote_them`.

**Since 0.10.0** mainnet refuses two sources, as the risk `two-chain-sources`. The test is `mainnet_needs_three_different_chain_sources_or_a_waiver_that_stays_out_of_the_settings`.

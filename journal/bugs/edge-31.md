# edge 31: limits of the wallet

Rank 3. Open, as limits that [the manual](../../docs/internals/on-chain.md#limits) states.

**Found** by a model's review of 0.5.0.

All of this is by reading.

| Part | Verdict |
|---|---|
| A payment without change cannot be bumped | Only one that takes every free coin has none (`Payment::select`). A replacement would change a confirmed id, and void a funding's commitment. Too little change is [coins 7](coins-7.md) |
| Mined rewards are not seen | Fixed: [crews 8](crews-8.md) |
| An unknown commitment's HTLCs | Impossible, as in [edge 18](edge-18.md) |
| 5 s for a call, `-minrelaytxfee`, `-blocksonly` | Stated needs of the source. Not changed |
| A moved funding closes its channel | Deliberate: its short id is no longer true |
| An estimate 300 times too low, 8 blocks before a deadline | A bid doubles at most, which gives 256. A larger step overpays whenever one block is missed |

**Test.** `a_withdrawal_that_leaves_no_change_can_be_bumped` is expected to fail.

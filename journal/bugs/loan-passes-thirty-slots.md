# A loan lets a channel risk more than 30 slots would

Rank 1. Fixed before any release had it. It came with [the pool](../admission.md#room-for-small-htlcs).

**Found** by an independent tester, a model, by comparing the bound with Core Lightning's source and Eclair's defaults.

**Showed** in the router. A channel with over 30 slots took 100 HTLCs of 7,000 sat at 1 sat/vB. At 20 sat/vB its peer could take all 700,000 sat.
Thirty slots allow 222,000 at that rate, and 0.6.0 allowed that channel 74,000.

**Cause.** A loan was a sum: 30 times the largest HTLC of its class. That matches 30 slots only at the class's own fee rate.

**Fix.** It is a count. A channel holds its share, or 30 HTLCs of the class, so at every rate it risks the larger of the two at most.

**Test.** `a_loan_takes_a_channel_to_thirty_htlcs_of_any_size`, seen to fail.

**Cost.** A channel of over 6,000,000 sat that has used its share takes fewer of the smallest HTLCs, though never fewer than under 0.6.0.

**Since then** the [bound itself is the rule](../lines-for-room.md#room-for-small-htlcs), which takes more HTLCs of mixed sizes.

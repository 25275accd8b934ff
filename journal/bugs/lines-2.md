# lines 2: a doubled fee rate makes ldk-node force-close, beside dust that it took under a higher estimate

Rank 2. Open. It is what [plugs 1](plugs-1.md) named as its limit, shown with a stock ldk-node.

**Found** by an independent tester, a model, on 6cbdf33.

**Showed,** in 2 of 2 runs, with no fault. The node funded 16,000,000 sat. The estimates are 6 sat/vB for the next block and 1 for 12 blocks, and 66 payments of 530 sat
from LDK are held downstream. Both estimates then meet at 2.5. LDK says that the rate "may over-expose us", and broadcasts. If the next block's estimate stays at 6, the channel stays open.

**Cause.** LDK's limit on dust follows its next-block estimate, here from about 41,500 sat to 31,875, and it fails back nothing that it has already taken. `next_feerate` in
`crates/channel/src/channel/feerate.rs` sends a doubling after the pause, whatever dust is left. With the default bound on dust it takes a channel of over 11,000,000 sat.

**Attempts,** each run against LDK from a rate of 2 sat/vB, for 200 ticks. Neither was kept.

| Change | Result |
|---|---|
| Only the mempool's minimum overrides the 25,000 sat, as the tester suggested | The channel stays open. But 48 held HTLCs of 530 sat keep the rate at 2 sat/vB with an estimate of 100, though LDK would take the rise |
| A doubling goes only if the dust is within the limit that ldk-node would have at our own estimate | 79 such HTLCs keep the rate at 2 with an estimate of 6. LDK still closes if its estimate is lower than ours, as it can be for the ten minutes between its readings |

**Why they are unsafe.** The rate above the mempool's minimum is the margin by which a commitment still relays if that minimum rises while the peer is away, when no update can be signed. With either change, anybody who
can route through the channel can take that margin away with held dust, whatever program the peer runs, and the channel goes on taking large HTLCs. A close costs fees and the bounded dust; a commitment that cannot confirm can cost its HTLCs.

By reading, a pinned rate can also close the channel: LDK gives up one whose rate has been under its lowest estimate for 144 blocks (lightning 0.2.9, `check_for_stale_feerate`).

**What avoids it,** by reading: `channels.max_dust_sat` of 25,000 or less, which leaves every large channel less room for dust.

**Test.** `ldk_stays_open_beside_dust_that_it_took_under_a_higher_estimate`, in `crates/channel`, says `known bug lines 2` and is expected to fail. Its control passes while LDK's estimate stays high.

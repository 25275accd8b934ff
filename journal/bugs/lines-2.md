# lines 2: a doubled fee rate makes ldk-node force-close, beside dust that it took under a higher estimate

Rank 2. Fixed on the default settings. It is what [plugs 1](plugs-1.md) named as its limit, shown with a stock ldk-node.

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

**Fix.** By default a channel that we fund forwards at most 25,000 sat of dust, so held dust cannot reach LDK's limit. No rise is held back any longer than before.

**Cost.** Such a channel of over 10,000,000 sat has less room for dust, by half at most.

The node cannot stop LDK offering more, and that dust waited 10 s for room, while a pressing rise waits 4. Now it is failed back as soon as it holds such a rise.
The test is `dust_that_waits_for_room_is_failed_back_ahead_of_a_pressing_rise`.

**What stays.** A higher `channels.max_dust_sat` brings the whole bug back. Once more dust is pending than LDK bears, the rise is either sent or held, and both were tried above. Nothing on the wire
tells its limit, or that the peer is LDK. That leaves only not to forward the dust, which is the default, and which the setting exists to lift for peers that bear more.

**Test.** `ldk_stays_open_beside_dust_that_it_took_under_a_higher_estimate`, in `crates/channel`, says `known bug lines 2` and is expected to fail. Its control passes while LDK's estimate stays high.
It has no router, and so no bound on dust. `a_channel_that_we_fund_forwards_no_more_dust_than_ldk_takes_beside_a_new_rate` has the default. The tester's case with ldk-node was not run again.

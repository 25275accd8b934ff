# plugs 6: on a drained channel that we funded, our `update_fee` crosses incoming HTLCs, and the channel is force-closed

Rank 2. Fixed, but for a rise to the mempool's minimum, and the limit of [resume 4](resume-4.md).

**Found** by an independent tester, a model, on 4dbe479.

**Showed,** with no fault and no HTLC of ours pending, also on 0.5.0. The node has funded 1,000,000 sat and paid out all but
12,800, with a reserve of 10,000. The estimate goes from 2 to 6.4 sat/vB. While `update_fee` is on its way, the peer sends six
payments of 10,000 sat.

LND, 300 ms away, sends `error` and force-closes when the node reconnects 40 s later (3 of 3). Two signed HTLCs are enough; with
one, the channel is down for 40 s and heals. Core Lightning, 1 s away, aborts its channeld at `can_opener_afford_feerate` (5 of
5). Reconnecting after 120 s does not heal that, and the HTLCs ended on chain in the 3 runs that mined on. Nothing goes wrong if
the payments follow the update, or with ldk-node. [Resume 4](resume-4.md) is the same race with an HTLC of ours.

**Cause.** `next_feerate` in `crates/channel/src/channel/feerate.rs` raises the rate as long as one more output is affordable.
That spends the buffer by which the peer has sized its HTLCs.

**Fix.** A rate rises only as far as leaves the fee of all the peer's free slots, up to a twentieth of the capacity. The suggested buffer of six
outputs would not do, as LND and Core Lightning size a burst by our whole balance. A rise that cannot be paid in full now goes part of the way, and our offers
keep back enough for the rate to double.

**Test.** `our_fee_rise_on_a_drained_channel_leaves_the_fee_of_htlcs_that_cross_it`, in `crates/router`, now asks for all 30 slots and not six, and was seen to fail.
`a_drained_channel_still_follows_the_mempools_minimum` guards the exception.

**Cost.** A drained channel's rate stays lower, so its anchor pays more of a forced close.

**What stays.** A rate under the mempool's minimum is raised to that minimum even out of the margin, or the commitment would not relay by itself and LDK
would close over it. A burst can cross that update. The test that says `known bug plugs 6` is expected to fail.

# plugs 6: on a drained channel that we funded, our `update_fee` crosses incoming HTLCs, and the channel is force-closed

Rank 2. Open.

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

**Suggested fix,** untried. Raise only to a rate that leaves the usual buffer: twice the rate, or `BUFFERED_OUTPUTS`.

**Test.** `our_fee_rise_on_a_drained_channel_leaves_the_fee_of_htlcs_that_cross_it`, in `crates/router`, is expected to fail. It
checks that the new rate leaves the fee of six outputs, not how a peer reacts.

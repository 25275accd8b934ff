# locks 1: a rise to the mempool's minimum makes ldk-node force-close, even with no dust

Rank 2. Open. It is what the fix of [plugs 1](plugs-1.md) missed.

**Found** by an independent tester, a model.

**Showed,** with no fault. The node funded 16,000,000 sat to a stock ldk-node, whose payments are held downstream. The mempool's minimum jumps from
2 sat/vB before LDK rereads its estimates, which it does every ten minutes. LDK closed at 30 sat/vB beside 40 HTLCs of 10,000 sat, at 40 beside 23,320 sat of dust,
and at 15 beside 30,210. 0.5.0 closes too. With no HTLCs the channel stayed open.

**Cause.** LDK counts as dust the part of our commitment's fee that is above its own highest estimate (lightning 0.2.9, `sign/tx_builder.rs`, lines 192 to 273).
With that estimate `M` in sat/kw, it closes on an `update_fee` if

    dust + (rate - M) * (1124 + 172 * outputs) / 1000 > 10 * M

ldk-node's `M` is 1.1 times the market's plus 2,500, so 3,050 at 2 sat/vB. At 30 sat/vB that allows 33 outputs. By the rule, an empty commitment passes up to the node's cap of 100 sat/vB
with that `M`. `next_feerate` in `crates/channel/src/channel/feerate.rs` counts only real dust.

**Attempts,** each run against LDK with those limits, 40 held HTLCs and a minimum of 7,500 sat/kw. None was kept.

| Change | Result |
|---|---|
| Count the fee above 2,500 sat/kw towards the 25,000 sat, and pause as for dust | LDK closes after the pause, as it fails back nothing that it has already forwarded |
| That, in steps of 500 sat/kw | The steps slow down where the count passes 25,000, and were at 5,500 after the pause. The rule has no term for a step's size, so they only put the close off |
| That, and never past what the count allows | The channel stays open at 5,623 sat/kw, under the minimum for as long as the HTLCs are held. It also stops at 6,176 beside 33, where LDK takes 7,500 |

**Why no safe fix is known.** The node goes above 2,500 sat/kw only for the mempool's minimum, and only as far as that, so there is no margin to give up.
When the rule refuses the minimum, every rate either closes the channel or is too low for a mempool without package relay. Only two things end that: the HTLCs end, which
the peer controls, or LDK rereads its estimates, which no message shows. Waiting ten minutes for it would let any peer keep a commitment with HTLCs under the minimum for that long in a spike,
and the count would start again with each connection or takeover. A close costs fees; a commitment that cannot confirm can cost its HTLCs.
Fewer slots would have to be set before the spike, and even 30 are too many from about 32 sat/vB.

The first change would help where HTLCs end within the pause. It would delay the most urgent rise with every peer, so it was left out.

**Test.** `ldk_takes_the_mempools_minimum_beside_many_htlcs_before_it_has_seen_the_spike`, in `crates/channel`, says `known bug locks 1` and is expected to fail.
Its control passes with 33 HTLCs, and with 40 once LDK has seen the spike.

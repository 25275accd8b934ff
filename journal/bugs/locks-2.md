# locks 2: a link that stalls during a pressing rise makes ldk-node force-close

Rank 2. Fixed on the default settings. It is a gap in the fix of [plugs 1](plugs-1.md).

**Found** by an independent tester, a model.

**Showed,** in 2 of 2 runs. LDK holds 57 HTLCs of 530 sat. The node pays it four more, the link stalls for 6 s without a disconnection, and the estimate
goes from 2 to 5 sat/vB. LDK says that the rate "may over-expose us", and broadcasts. Without the stall the channel stays open.

**Cause.** `age_held_feerate` in `crates/channel/src/channel/feerate.rs` counted seconds in which the peer had not answered our signature. The update left
with the first signature after the stall, before LDK could fail its excess dust.

**Fix.** A second does not count if one signature went unanswered all through it. Counting only while no revocation is awaited, as the tester suggested,
would pin the rate of a busy channel, which nearly always awaits one.

**Test.** `a_stalled_link_does_not_use_up_the_pause_in_which_ldk_fails_its_excess_dust`, against LDK in `crates/channel`, seen to fail.
`a_peer_that_always_owes_a_revocation_holds_a_pressing_rise_for_four_rounds_only` guards the bound.

**Cost.** A slow peer can stretch the pause from 4 s to about four of its answers. It could already delay any update by not answering.

**What stays** needs a raised `channels.max_dust_sat`, since [by default](lines-2.md) LDK is offered no dust past its limit. If the stall holds only our last revocation, the node awaits nothing and sees a peer that keeps its dust. LDK then reads that revocation and the update
together. The protocol does not acknowledge a revocation, so telling the two apart would take a ping, which was not tried. The test that says `known bug locks 2` is expected to fail.

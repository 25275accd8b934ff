# locks 2: a link that stalls during a pressing rise makes ldk-node force-close

Rank 2. Fixed. It is a gap in the fix of [plugs 1](plugs-1.md).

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

**A stall of our last revocation** was left at first. The node then awaited nothing, and saw a peer that kept its dust. Nothing acknowledges a revocation, so the shard now pings a peer
whose dust holds a rise, and a second does not count while the pong is out and no commitment is made. A peer that ignores pings thus holds the rate only of a channel that carries nothing new.
The tests are `a_stall_of_our_last_revocation_does_not_use_up_the_pause`, against LDK, and `that_pause_runs_only_while_the_peer_shows_that_it_reads`. Both failed before.
It costs three pings for each such rise. It was not run with ldk-node.

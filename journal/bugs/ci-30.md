# ci 30: tests of resumed connections struck in the middle of gossip

Rank 3. Fixed. The fault was the tests'.

**Found** by CI, and by a model that ran many copies at once: [ci 11](ci-11.md) left 4 failures in 128 runs of `only_peers_with_an_unsigned_update_are_disconnected`.

**Showed.** More connections ended than the four that cannot rest. A test of routed zones failed in the same way, with 3 of its 12 sessions at rest, a moment after it had seen all 12 rest.

**Cause.** The lab mines a block every 0.5 s, and LDK announces a young channel again at every sixth block. In a transcript of an idle cluster, every peer sent a `channel_announcement` and a
`channel_update` every 3 s. Each ends its session's rest until the next commit, so a takeover just then resets it. That is [core 15](core-15.md), which these tests do not mean to show.

**Wrong guess.** The updates that a successor sends after 5 s. They go only to peers that have reconnected.

**Fix.** `Scenario::while_at_rest` stops blocks and pings, waits until the node is silent, and requires the exact number of resting sessions within 2 s. Only then comes the fault.
The tests of `resumed_boundaries`, of `resuming` and of a successor's graph use it. They keep their assertions and their announced channels.

**Cost.** About 1.5 s for each such takeover.

**Left.** If a killed instance gets no CPU to end within its lease, the takeover follows a stall, and a peer that is sending just then is reset. That was seen at a load average of 350.

# The line for one channel took the wallet's cover

Rank 2. Partly fixed: small HTLCs, or sixteen full lines, can still hold others up.

**Found** by a model that tested 0.9.0. A fifth of 150 payments a second went to a channel that carried two thirds of that. After one crash, half of all other payments waited over 10 s.

**Cause.** A forward holds incoming cover while it waits for its outgoing channel. After an outage a line may have any length, so it came to hold all the cover.

**Fix.** A forward is admitted only while its outgoing line holds no more cover than is left free, or a sixteenth of the whole (`admission/tolls.rs`). The others wait on their incoming
channels with none, for as long as they would wait for cover. No bound on what can be lost has changed.

| Other options | Why not |
|---|---|
| Fail what is past a share | A takeover would fail a hot channel's backlog |
| Take incoming cover at the offer | The incoming shard would have to know what another has offered, and an interceptor pays out before that |
| A fixed eighth | It would slow a node with one hot channel and a lean wallet, though nobody else wants the cover |

**Test.** `the_line_for_one_channel_leaves_cover_to_the_others_and_loses_none_of_its_own`, in `crates/router/tests/forwarding/waiting.rs`.

**Cost.** While the cover is used up, one channel's batch is a sixteenth of it. Each forward takes the shared lock twice more.

**Left.** With cover to spare, a line of small HTLCs still fills its payers' own room for those, and the pool's loans. Sixteen full lines can still take all the cover.

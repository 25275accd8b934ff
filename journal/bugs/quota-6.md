# quota 6: in a full store `close --force` closes nothing

Rank 2. Partly fixed.

**Found** by an independent tester, a model.

**Showed.** Three times the command said that a change may still take effect, and nothing was broadcast.

**Cause.** It first looked the channel up in a committed view, and a full store refuses the write that proves one.
`vouch` did the same.

**Fix.** Both find the channel in memory, and may use the room that the store keeps back. Only the answer that there is
no such channel still waits for a write.

**Test.** `a_full_store_stops_no_penalty_no_close_and_no_claim_with_a_preimage`, in the lab, now also has the operator
close a channel.
The script fills the store with history through the API, which now stops short of that ([disks 2](disks-2.md)). A copy that instead lowers the quota to 16 MB under a log of 15.6 MB is right: the first `close --force` closes.

**Cost.** None.

**Open.** `picket channels` still fails in a full store, so the operator needs the channel's name from the log or from `channels.json`. The active's memory holds records that the store has
turned down, and an answer may show only what has committed. Four ways were weighed, and none was built.
- Letting the read's proof use the room that is kept back: a tool that polls would use up what claims need.
- Proving it by a renewal of the lease, which takes no room: the waiting records must still commit first, each in a batch of its own, out of the same room.
- Answering from a standby, which has just the committed state: standbys build no view, so that is a new feature.
- Answering from memory, as `close` finds its channel: that shows balances and stages that a takeover can undo.

`a_full_store_lists_its_channels` asserts the failure, as `known bug quota 6`.

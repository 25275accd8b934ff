# quota 6: in a full store `close --force` closes nothing

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Three times the command said that a change may still take effect, and nothing was broadcast.

**Cause.** It first looked the channel up in a committed view, and a full store refuses the write that proves one.
`vouch` did the same.

**Fix.** Both find the channel in memory, and may use the room that the store keeps back. Only the answer that there is
no such channel still waits for a write.

**Test.** `a_full_store_stops_no_penalty_no_close_and_no_claim_with_a_preimage`, in the lab, now also has the operator
close a channel.

**Cost.** None. `picket channels` still fails in a full store, so the operator needs the channel's name from the log or
from `channels.json`.

# surge 2: in doubt, the node fails back a forward that it has already offered

Rank 1. Fixed. It was a hole in the fix of [edge 4](edge-4.md).

**Found** by an independent tester, a model.

**Showed.** All three hosts came back from disks on which an HTLC of 1,000,000 sat lacked only the payer's `revoke_and_ack`. The payer agreed
on the state, the node refunded it after 90 s, and the receiver claimed the forward on chain.

**Cause.** Only HTLCs that were locked in at a takeover waited for their outgoing channel. The node sends a payer nothing between its
signature and the forward's offer, so a payer cannot tell those two states apart.

**Fix.** `Item::Doubt` notes each channel's next incoming id, and every HTLC below it waits. A checkpoint repeats that id after the image of a
channel that has such HTLCs, as an `Acknowledged` that names no real channel. 0.5.0 reads that and does nothing.

**Test.** `a_forward_whose_last_revocation_the_disks_lack_may_have_been_offered_too`, seen to fail.
The script is right.

**Cost.** A few bytes in a checkpoint. A checkpoint that 0.5.0 writes drops the id, and those HTLCs then have 0.5.0's usual wait.

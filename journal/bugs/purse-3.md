# purse 3: after following a shorter branch the node pays nothing, and says that it is well

Rank 3. Fixed.

**Found** by an independent tester, a model, in the fix of [wire 4](wire-4.md).

**Showed.** A branch moved a confirmed funding, and its tip was below that funding's old block. `picket pay` over other channels waited 60 s and made no attempt, while `status`
gave no reason and `/health/ready` was 200, in two runs of two. With a longer branch it paid at once. 0.5.0 pays nothing either, but its `status` says why.

**Cause.** `show` in the chain's `following.rs` holds the view as not fresh until the tip regains the funding's old height, and health does not see that.

**Fix.** That wait is for a reorganisation that is half done. Once the node's tip is the best source's, and that source is synced and has no further header,
a missing funding is lost, as it is on a longer branch. Its channel closes and the others go on. Telling health of the wait was the first plan, but the
node would still have paid nothing, and would have passed the lease to hosts on the same branch.

**Test.** `a_funding_that_a_shorter_branch_lacks_stops_only_its_own_channel`, in `crates/chain`, which failed without the fix. In the tester's script the channel now closes and the
payment is offered at once, but the script stays wrong: its LND refuses the HTLC, naming the old branch's height, and the payment waits for that block.

**Cost.** A channel closes that would have stayed open had the new branch later mined its funding at the very same height and position.

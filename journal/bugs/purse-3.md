# purse 3: after following a shorter branch the node pays nothing, and says that it is well

Rank 3. Open.

**Found** by an independent tester, a model, in the fix of [wire 4](wire-4.md).

**Showed.** A branch moved a confirmed funding, and its tip was below that funding's old block. `picket pay` over other channels waited 60 s and made no attempt, while `status`
gave no reason and `/health/ready` was 200, in two runs of two. With a longer branch it paid at once. 0.5.0 pays nothing either, but its `status` says why.

**Cause.** `show` in the chain's `following.rs` holds the view as not fresh until the tip regains the funding's old height, and health does not see that.

**Fix.** None has been tried.

**Test.** None yet.

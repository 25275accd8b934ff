# ops 18: on an old store, the node writes off its own later close, and does not halt

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** Old folders were put back on all hosts after a force close. The node took its own commitment for the peer's, wrote off 2,899,056 sat, and ran on.

**Cause.** A confirmed commitment that the node had no record of was always taken for the peer's.

**Fix.** A commitment that pays our delayed key, at a number that the channel has not reached, can only come from a later state of this node. The chain
service reports it and leaves the channel unresolved, and the node halts as for [a peer's proof](fence-2.md). That includes one whose number the peer has revoked on its own
side, which passed for a breach.

**Test.** `a_later_commitment_of_our_own_proves_the_state_old`. It was seen to fail with no commitment taken for a later one. The tester's script is right.

**Cost.** The halt returns if it is cleared on the same store. The newest store, or `picket recover`, gets the balance. A later commitment with no balance of
ours is not recognised.

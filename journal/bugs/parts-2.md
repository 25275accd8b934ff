# parts 2: an HTLC that the node refused is collected on chain

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** Two payers paid one invoice over one channel, which then closed. Both lost their money. A forward that
shared an invoice's hash was collected too, though its receiver had refused it.

**Cause.** The enforcer looked preimages up by hash, and claimed every output with that hash.

**Fix.** Outputs are grouped with their twins: the same hash, amount and expiry. The node claims as many of a group as
the confirmed commitment has HTLCs that were settled, and prefers those that the peer has not taken. An output that
0.5.0 has already claimed stays ours, so the books of a close in progress still add up. The books pair twins the same
way.

**Test.** `only_as_many_htlcs_of_a_hash_are_collected_as_were_settled`, in `crates/chain`, on both commitments. It
failed without the fix. Both scripts are right.

**Cost.** The node gives up money that it could have taken.

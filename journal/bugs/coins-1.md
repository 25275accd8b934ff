# coins 1: after a reorganisation, our own revived replacement cancels a withdrawal

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a withdrawal of 5,000,000 sat that got nothing. It spent a sweep that was mined although the node had replaced it.
0.5.0 has this too, and the fix of [chain 18](chain-18.md) missed it.

**Cause.** A replaced attempt leaves the log. So a reorganisation revived only the replacement, and nothing showed that the
withdrawal rested on its rival.

**Fix.** When a block holds an earlier version of a claim, that version is logged again (`crates/chain/src/service/versions.rs`).
It is then revived and protected like any other, also by a successor.

**Test.** `a_replacement_that_lost_the_block_does_not_come_back_to_cancel_a_withdrawal`, with and without a takeover, seen to fail
without the fix. The script is right.

**Cost.** One more record, of a kind that 0.5.0 reads. If that version had other inputs, its fee is taken to be the replacement's
while a reorganisation has it unconfirmed. Blocks that 0.5.0 followed are not covered.

# chain-6: after a reorganisation of seven blocks a withdrawal is forgotten

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** The next withdrawal double-spent it, or the operator paid twice.

**Cause.** An ended attempt was dropped at 7 confirmations.

**Fix.** It is kept for `REORG`, 288 blocks, the one depth that the node now has. Revived payments are sent oldest
first. A revived claim whose coin has been spent again since is dropped, and made afresh.

**Test.** `a_withdrawal_is_remembered_through_the_deepest_reorganisation` was seen to fail with the fix taken out. The
tester's script is now right.

**Cost.** The state holds two days of our transactions, not an hour's. The format is the same, and a standby of 0.5.0
still forgets them at 7.

**Wrong at first.** Revived payments looked long overdue, by their lock time, and each got a child at once: 113,555 sat
in the script of chain 8. They now wait from the reorganisation. A checkpoint does not hold that height, so a host that
has just loaded one may still raise them early.

# ci 10: a lost child's coin is sometimes freed late

Rank 3. Open, and untraced.

**Found** by `a_child_is_not_sent_again_once_its_parent_has_confirmed`, which failed once at a load average of 100. Whether older code does the same was not tried.

**Showed.** Three blocks after the mempools had lost the child, the wallet's only coin was still held. That came in 9 of 240 runs at a low priority on a crowded machine, and in none of 72 at the usual priority.
About one starved run in a hundred fails sooner, since the first child pays less than the new estimate.

**Wrong guess.** That the test only looks too soon. Two forms of it that waited for the split after two blocks still saw none, within 25 s or a minute, in 11 of 600 runs. So the test is unchanged.

**Next guess.** A split that was refused while the child was still in a mempool waits long for its next try.

# branch 3 and 8: which sources answer, and their order, decide whether a branch is left

Ranks 2 and 3. Fixed.

**Found** by a tester, a model, on the real programs. In a tie, a handover switched branches and closed a healthy channel. And a branch that every source had left was kept.

**Cause.** A source that had not answered yet passed for one that had left. Only the first source was asked whether it had seen the branch.

**Fix.** A silent source is waited for, for a minute, and every source is asked.

**Test.** `a_tie_is_not_settled_while_a_source_restarts`, `a_branch_is_left_although_the_first_source_never_had_it`.

**Cost.** A branch that is no longer than ours is followed up to a minute later.

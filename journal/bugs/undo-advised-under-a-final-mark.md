# `import status` advised an undo that could not work

Rank 3. Fixed, and in no release.

**Found** by a model, in the fix of [mover 5](mover-5.md).

**Cause.** Any refutation made the advice "undo", also once LND's mark might be final.

**Fix.** While committing, the advice is to repeat `commit`, which reads the mark, and says to undo only if that is not final.

**Test.** `a_refutation_while_committing_gives_no_more_permits_and_leaves_the_rest_to_the_mark`.

# ci 7: `picket members` called a committed step uncommitted

Rank 3. Fixed. It came with the fix of [quorum-4](quorum-4.md).

**Found** by CI, in `an_addition_whose_arbiters_never_come_is_shown_across_a_blackout_and_undone`. It repeated in 5 runs of 60 on a busy machine.

**Showed.** Just after a restart of all hosts, the command said that a change "has yet to commit", in place of saying that the arbiters were awaited.

**Cause.** Each member said whether *it* knew its last step to be committed, and any one's doubt counted. A follower learns of a commit after the leader does.

**Fix.** Each member gives the version of the last roster in its log. The command compares that with the latest that any member knows to be committed.

**Test.** The same one, unchanged.

# curator 4: a sound host is shut out for a newcomer that can never join

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** At level 3, `picket members replace` took a machine with 0.7.0, shut the old host out, and waited without end.

**Cause.** The command did not look at what the newcomer's program reads.

**Fix.** It waits, and says why, until the newcomer reads all that every running member reads. The first form had [two gaps](assayer-3.md).

**Test.** `a_newcomer_is_awaited_until_it_reads_what_every_member_that_runs_reads` tests the rule alone, and fails without it. The tester's script shows it on a cluster.

**Cost.** Once every machine is upgraded, a newcomer needs the new release even before `picket upgrade finish`.

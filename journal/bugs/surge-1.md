# surge 1: any later takeover strands payments whose next channel is still in doubt

Rank 2. Fixed. The fix of [edge 4](edge-4.md) caused it; 0.5.0 does not have it.

**Found** by an independent tester, a model.

**Showed.** A peer stayed away after a full restart, so its channel stayed in doubt. Five payments to it that were in their 3 s at a later
`picket handover` stayed pending until 3 blocks before their expiry.

**Cause.** Each successor held back all that it inherited, although only what was in the log at the doubt can have left in a lost state.

**Fix.** That of [surge 2](surge-2.md). Keeping the id only in memory would have brought this back once every instance had restarted.

**Test.** `a_forward_that_came_after_the_doubt_has_the_usual_wait_under_a_later_successor_too`, seen to fail. It runs with and without a checkpoint.
The script is right.

**Cost.** None.

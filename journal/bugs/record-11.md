# record 11: one crash puts every channel in doubt although two memories survive

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** The active crashed while both standbys paused for 5 s, or were cut off. Its next process took over in doubt, so an absent peer's channel
was not closed at its deadline, and an HTLC of 1,000,101 sat was lost.

**Cause.** Doubt was decided at the swap, from whichever instances answered at that moment.

**Fix.** The store's members decide it, as in [quota 2](quota-2.md), and instances are not asked. The suggested fix, to lift doubt when a witness
returns, would have believed the very witness that quota 2 shows to prove nothing. The old test stays until the store has
`picket/cluster-reports-doubt`, which a leader puts once it has heard both others run the new rules.

**Test.** `while_the_members_run_an_instance_that_saw_nothing_and_hears_nobody_is_not_in_doubt`, and `doubt::restarts_in_turn_and_crashes_together_raise_no_doubt`
in `lab/quorum`. The tester's script is right, with and without `--partition`.

**Cost.** The key is never taken back. If members returned to 0.5.0 after it was put, instances of this release beside them raised no doubt at all
while one of those members led. That became [packs 3](packs-3.md).

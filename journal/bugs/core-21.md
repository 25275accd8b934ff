# core 21: the checks excuse too much

Rank 3. Partly fixed.

**Found** by a model that read the project's own documents. It also listed tests that were loosened or never run.

**Showed.** The last check of 0.5.0 called a run safe in which the lab had counted four payments as lost, and nobody traced them.

**Cause.** The check dropped the lab's verdict, but for its two audits and `cheats_unpunished`.

**Fix.** Each payment in the lab's `accepted_lost` must be one that the check saw end rightly on a closed channel, and it prints where the money went. Any other fails the run.
The two tests of the simulated peers that nothing ran are back in `lab/runner/tests/peers.rs`. The starved active's test has the default lease again ([core 4](core-4.md)).

**Test.** `lab/check/test_opinion.py`, on a true record with each kind of case written in. It was written with the fix. A live run before the release accounted for all three of the lab's `accepted_lost`.

**Cost.** `judge` needs a run that has ended.

**Peers that come and go** are now timed while they are there, since the record has their absences. `test_a_channel_whose_peer_comes_and_goes_and_that_never_forwards` failed until then.

**Left.** Nine fault workloads run at a tenth of their size. The lab counts a receiver as settled once it has tried to claim.
The run on the default limits is not in CI. No test has blocks that come faster than a broadcast. These are runs that are not made, which no test can show.

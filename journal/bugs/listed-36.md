# listed 36: a form of the check could leave a promise untested, and the move was small

A bug of the checker. Fixed.

**Found** by a model that read the results of 0.7.0.

**Showed.** The form `upgrade` failed, because its seed drew no loss of the quorum that lasted long enough to judge. The form `imported` had four channels.

**Fix.** A plan that has no such loss gets one of 4 s. Other seeds keep their plans. The move has [its 36 channels and ldk-node again](loosened-tests.md).

**Test.** `test_every_plan_takes_the_quorum_away_for_long_enough_to_judge` in `lab/check`.

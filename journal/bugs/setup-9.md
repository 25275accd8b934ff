# setup 9: new seal keys needed no check, although the command said so

Rank 3. The answer is fixed. It was also found as mover 10.

**Found** by two testers, both models, on 0.7.0.

**Cause.** The copy's code leaves out the recovery key on purpose, since hosts differ while they are sealed in turn. `picket seed seal` promised a refusal all the same.

**Fix.** For a seed that was sealed already, it says that no new check is enforced.

**Test.** `a_second_sealing_promises_no_check_that_the_node_does_not_enforce`.

# relay-2: the move command is killed halfway

Rank 2. Fixed. It is also setup-4.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** A command changed two routing tables. A knock arrived after the first, the command was killed, and peers stayed dark for good.

**Cause.** The command ran only while the move was unproved.

**Fix.** Only a withdrawal kills it. It is repeated until it has succeeded and a packet has proved the move.

**Test.** `a_proof_of_the_move_lets_the_command_finish` and `one_that_fails_after_the_proof_is_repeated`. Both fail with the old rule.

**Cost.** A command that fails after the proof runs up to five more times. See [mixed-3](mixed-3.md).

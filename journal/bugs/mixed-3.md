# mixed-3: a slow move command is killed and run again for ever

Rank 2. Fixed before any release had it.

**Found** by an independent tester, a model.

**Showed.** A command detached the address, attached it, and waited 20 s for the cloud's report. Forwarding stopped for 3 s every 16 s.

**Cause.** The first fix of [relay-2](relay-2.md) repeated a command until it succeeded, and still killed it after 15 s.

**Fix.** Once the move is proved, it has two minutes and at most five repeats.

**Test.** `a_slow_one_is_not_taken_for_hung_once_the_move_is_proved` failed before the fix. The bound on repeats has no test.

**Cost.** A second step that hangs after the proof is repeated only after two minutes.

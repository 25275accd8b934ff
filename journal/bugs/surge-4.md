# surge 4: with one host silent, quickly growing history never leaves the store

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** At 1.5 MiB of history a second, 79 of 80 segments waited in the log. The manual says 32.

**Cause.** The active looked at its history, and then waited a second for the silent host. The other answers named segments that had been sealed meanwhile, and
were ignored.

**Fix.** It looks again after the answers.

**Test.** `segments_that_are_sealed_while_a_host_is_silent_count`, which failed without that. The tester's script is right.

**Cost.** None.

# courier 2: a late move takes the address from the next host

Rank 2. Fixed by undoing the [attempt](silent-move.md) that caused it. No release had it.

**Found** by an independent tester, a model.

**Showed.** With a translated address, a move command gave up waiting, and the cloud carried out its request 3 s later. By then the next host had asked for the address and proved it.
Its keepalives then left from its own address, and the resets ended every idle connection. The first payment took 22 s or more.

**Cause.** A command's failure was taken to mean that its move would not happen.

**Fix.** A host again keeps its whole 20 s.

**Test.** `a_request_that_outlives_its_command_finds_that_no_other_host_has_asked`, in virtual time, fails with a shorter patience. It runs no command, so only the tester's script would notice if a command's failure were heeded again.

**Cost.** A command that really fails costs 20 s again, as in 0.7.0.

# api 7: commands fail while the node is up and in reach

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** With one standby cut off, its commands failed and `status` said that none was active.

**Cause.** A command stayed with the first host that answered.

**Fix.** A call that was certainly not started goes on to the other hosts, which wait only 1 s. `status` asks the others before it
says that none is active.

**Test.** The script is right. `a_command_goes_on_from_a_host_that_reaches_no_active_instance` covers the commands, but not `status`.

**Cost.** Such a command still takes 10 s. On an offline cluster the error comes 2 s later.

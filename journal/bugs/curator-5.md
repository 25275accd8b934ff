# curator-5: `picket stop` said that all machines may be shut down, although one could not start again

Rank 3. The advice is fixed. The wait is that of [core 9](core-9.md).

**Found** by an independent tester, a model.

**Showed.** One host's disk was full. After a planned stop and a restart of all, its member did not start, so nothing vouched for the other two disks, and `picket start` failed.

**Fix.** `picket stop` names each machine that is not whole, and says to mend it before the others are shut down. It does not refuse, since the stop itself does no harm, and a host may be away for good.
The tester's script shuts them down regardless, and stays wrong.

**Test.** `a_shutdown_is_not_advised_beside_a_machine_that_is_not_whole`. For the wait, `waits::two_hosts_go_on_after_a_shutdown_from_which_the_third_cannot_start` is expected to fail.

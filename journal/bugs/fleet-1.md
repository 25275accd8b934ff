# fleet 1: the lab runs out of its own sockets, stops dialling, and reports the node's payments as lost

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** 151 payments "lost" under a limit of 4,096 open files, with no fault of the node's.

**Cause.** A vanished peer kept its socket until it had dialled again, and could not dial while the sockets were short.

**Fix.** Once sockets take over 82% of the open files, those of vanished peers are closed, as those of replaced connections already were. No
check was changed. In such a run the node hears of some departures sooner than the workload meant.

**Test.** `the_sockets_of_vanished_peers_do_not_keep_them_from_returning`, which failed first.

**Cost.** None to the node.

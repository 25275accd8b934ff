# A core dump could put the unsealed seed on the disk

Rank 1. Fixed.

**Found** by a tester, a model, reading 0.7.0.

**Cause.** Only the units' `LimitCORE=0` stood in the way. The kernel ignores that limit when it pipes a dump to a collector such as `systemd-coredump`,
and commands such as `picket recover` run under no unit.

**Fix.** Every `picket` process first sets its `coredump_filter` to 0, so that a dump has no memory, and its limit to 1 byte, at which the kernel pipes nothing.
The units allow that limit. Under 0.7.0's units, or with a collector on a socket, a dump still has the threads' registers.

`PR_SET_DUMPABLE` was rejected: it hides an instance's sockets from its parent, which must reset them if the instance is stuck in the kernel.

**Test.** `no_memory_can_be_dumped_by_the_time_that_the_seed_is_unsealed`. A piped collector was not tried, since `core_pattern` belongs to the whole machine.

**Cost.** A crash cannot be examined from a dump.

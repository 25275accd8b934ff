# setup-2: a move command that prints dies with the log's reader

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** After journald had been stopped, the command died of `SIGPIPE` at its first line, on every host.

**Cause.** It inherited the service's output.

**Fix.** It gets pipes, which are always drained into the log's queue.

**Test.** `it_may_print_anything_while_nobody_reads_the_log` fails without the pipes.

**Cost.** Its lines now appear inside the log's own.

**Left,** from reading: `files.unseal_command` inherits standard error in the same way, and the parent's lost lines are not counted.

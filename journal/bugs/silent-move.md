# silent-move: a move that fails at one host costs 20 s

Rank 2. Fixed if the command fails, and open if nothing says so.

**Found** by the [simulation of lasting faults](../lasting-faults.md), which a model wrote.

**Cause.** Only time told a move that fails from a slow one, although the host knew when its command had failed.

**Fix.** After two failures in a row the relay says so in its answers, and the next host asks. A command may fail and still move the address, so each host gives way early only once in a move.
The new field is the answer's last. Release 0.7.0 ignores it, and its own answers read as false.

**Test.** `one_whose_command_fails_gives_way_at_once`, `commands_that_fail_and_still_work_get_there` and `the_second_failure_in_a_row_is_reported`.

**Left.** A BGP session that is down, a balancer that ignores a host, or a command that hangs or wrongly succeeds. Until a packet arrives, no host can tell those from a network that takes 19 s.
Giving way in time for the promise would start such a network's move afresh, and add that time to each of its outages. `one_whose_move_fails_in_silence_gives_way_in_time` is expected to fail.

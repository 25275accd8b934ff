# silent-move: a move that fails at one host costs 20 s

Rank 2. Open.

**Found** by the [simulation of lasting faults](../lasting-faults.md), which a model wrote.

**Cause.** Only time told a move that fails from a slow one, although the host knew when its command had failed.

**Attempt, undone.** After two failures of its command the relay said so, and the next host asked at once. That caused [a worse bug](courier-2.md).

**Also** a BGP session that is down, a balancer that ignores a host, or a command that hangs or wrongly succeeds. Until a packet arrives, no host can tell those from a network that takes 19 s.
Giving way in time for the promise would start such a network's move afresh, and add that time to each of its outages. `one_whose_move_fails_gives_way_in_time` is expected to fail.

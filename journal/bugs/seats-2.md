# seats 2: a channel that was set aside keeps its peer's connection from being resumed

Rank 3. Open.

**Found** as a lead by a tester, a model, and reproduced in the router's tests.

**Showed.** A takeover resets that connection, and the peer's other channels wait for the next.

**Cause.** That a channel [sits out a connection](peers-3.md) is kept only in memory, so its session is never at rest.

**Why it stays.** The session's memo could name such channels, in a form that makes 0.5.0 hang up. But the channel works again only on a new connection, so the node itself hangs up on that peer 40 s
after it finds the channel down, and a successor counts afresh. Resuming would put the same reset off by 40 s. To gain more, the whole quarrel must be logged, which is a new stored format.

**Test.** `a_channel_that_is_set_aside_leaves_its_peers_connection_to_be_resumed` is expected to fail.

# seats 2: a channel that was set aside keeps its peer's connection from being resumed

Rank 3. Fixed from format level 3.

**Found** as a lead by a tester, a model, and reproduced in the router's tests.

**Showed.** A takeover resets that connection, and the peer's other channels wait for the next.

**Cause.** That a channel [sits out a connection](peers-3.md) is kept only in memory, so its session is never at rest.

**Attempts.** Two were built and undone. With each, the connection was resumed. Each was then compared with an instance that goes on, 30 s after a channel was set aside for the fourth time.

1. `Channel::is_at_rest` accepts a channel that is set aside. The successor takes it for working: it offered a forward there, which its predecessor fails at once as `peer-offline`,
   and in 400 s it never tried a new connection. The refused update is forgotten, so the two sides would disagree on the next commitment. A successor on 0.5.0 would carry it on likewise.
2. The session's memo also names such channels, and the successor sets them aside again. Forwards fail as before. But it hung up after 40 s, where its predecessor does after 130 s,
   so the reset is only put off. And the memo must be one that 0.5.0 cannot read, so that it hangs up: it ignores a field that is added at the end.

**Fix.** Level 3 can store what the second attempt lacked. The memo names each such channel with its quarrel and the count of its wait, and the successor goes on from those.
The count is that of the last memo, so a takeover can lengthen the wait, and never shortens it. A connection with over 16 such channels is still reset.

**Test.** `a_channel_that_is_set_aside_stays_so_on_a_resumed_connection_for_as_long_as_it_would_have` compares the successor with an instance that goes on. It failed before.

**Cost.** About 15 bytes of the memo for each such channel.

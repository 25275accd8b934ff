# ended-connections-speak-late: the tunnel sends old messages of connections that have ended

Rank 3. Fixed.

**Found** by a model that traced the alarms of the check on 0.7.0.

**Showed.** When a dark relay returned, peers got a `channel_reestablish` and updates from connections that the node had ended, after newer ones on other connections. No channel closed. These were the alarms for which [the check was loosened](loose-reestablish-check.md).

**Cause.** Packets wait for a dark path, and nothing took out those of a connection that was reset meanwhile.

**Fix.** When a path returns, only the reset of such a connection goes.

**Test.** `of_a_connection_that_ended_in_the_dark_only_the_reset_goes` fails without it.

**Cost.** One pass over the waiting packets at each return.

# A splice that got deep during a reconnection closed the channel

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** LDK 0.2.9 lost its `splice_locked`, and signed for the new funding alone. We closed by force.

**Cause.** BOLT 2 fails the channel for a missing signature.

**Fix.** After our own lock, that gets a warning and a new connection, whose greeting has the peer's lock. To take the signature for a lock would change the funding under unsigned HTLCs, as in [rogue-3](rogue-3.md).

**Test.** `a_lost_lock_costs_a_connection_and_not_the_channel`.

**Cost.** One connection.

# relay-7: a stranger's bare ACKs prove the move of a translated address

Rank 2. Open.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** The first ACK got the move command killed, and the address stayed at a dead host.

**Cause.** A relay takes the ACK flag for a packet from the middle of a connection.

**Fix.** The command now runs to its end ([relay-2](relay-2.md)), so the address moves. The node still sends too early, and can miss a later loss of the address. The active must judge a proof by its own connections, which also needs [relay-8](relay-8.md), or a successor with none could never send.

**Test.** `known_bug_a_stray_ack_proves_a_move`.

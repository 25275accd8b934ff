# porter-1: a brief outage silenced a translated address

Rank 2. Fixed.

**Found** by an independent tester, a model. The network passed no knocks, and no peer had an IP address. After a 9 s
outage of the whole site, a forward in flight hung for 56 to over 100 s. Before 0c99c735 it took 6 s.

**Cause.** The stall moved the address on trial, or made it count as gone. The node then sent nothing until a channel
peer proved the move, and the peers were waiting for the node's retransmission.

**Fix.** Without knocks, packets leave through the wanted host while the last carrier counts as stalled. Resets are
ignored during a move, as before. The path stays dark until the proof.

**Not chosen.** Making no trial there would leave a lost address unnoticed again.

**Cost.** Such packets may leave from the host's own address until the move ends.

**Test.** `without_knocks_a_stall_does_not_silence_a_translated_address`.

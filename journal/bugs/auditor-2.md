# auditor-2: a move that was called off stranded a translated address

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** with no knocks and idle callers. The move command had worked at a standby, which was then unheard for 2 s. No payment passed for the four minutes that were watched, and the status said that the old host carried the packets.

**Cause.** No packet had proved the move, so the address counted as still at the old host. That host was wanted again, and did not run its command. Its keepalives left from its own address, and the resets ended every connection, so none could stall.

**Fix.** With translation and no knocks, the address counts as gone when a move goes back to the old host. That host asks for it, and resets are ignored until a packet proves that it has come.
This also covers a move that an operator takes back, and one that has run out of patience.

**Test.** `the_old_host_asks_again_for_an_address_whose_move_was_called_off`, in virtual time, seen to fail.

**Cost.** If the address had never left, the command runs needlessly, and the status shows no entry until a channel peer is heard.
The first form also [held the node's output](surveyor-1.md) until then.

**Left.** A request that the cloud carries out only after the old host's proof still takes the address away, as in [courier 2](courier-2.md).

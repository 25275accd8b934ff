# auditor-3: without knocks, nothing proved a planned move of a translated address

Rank 2. Partly fixed.

**Found** by an independent tester, a model, on a busy machine.

**Showed** with idle peers, after `picket entry move`. The node's own payment took 5.8 to 12.4 s, and the old host was then avoided for losing large packets.

**Cause.** The old host counted as carrying until a packet proved the move, so all output left from its own address. Keepalives left by the new host only once the path was dark.

**Fix.** If no knock can come, each bare ACK also leaves by the new host while the old one carries. Once the address is there, the answer to a keepalive proves the move.

**Test.** `without_knocks_keepalives_also_leave_by_the_new_host_while_the_old_one_carries`, in virtual time, seen to fail. Only the tester's script shows that the tunnel sends them.

**Cost.** Until the address has moved, each copy draws a reset, which is ignored.

**Left.** A connection with unacknowledged output sends no keepalive. If all have some before the proof, only the stall shows the move, as before. Of four moves with the fix, three payments took 0.1 s.
One took 5.3 s, and the old host was avoided, probably for that reason.
A second tester, a model, saw 15 to 30 s in four runs of eight, with one peer, payments in flight and a command of 6 s. The programs before the fix took 30 and 100 s.
`without_knocks_output_follows_a_planned_move_in_time` is expected to fail.

# A peer that missed an ACK as the entry went dark sat out its back-off

Fixed before any release.

**Showed** as 16.3 s at p99 when the standby at which packets entered was lost, and the address took 8 s to move.

**Found** by reading every socket with `ss` once a second. Two seconds after the move, two busy peers had `backoff:4`, a window of one segment, and a count of 0 retransmissions.

**Cause.** Our kernel had a peer's segment, and the dark swallowed the ACK. The peer merged that segment with later bytes, and backed off. Linux heeds an ICMP error only if it quotes the first unacknowledged byte,
and no ACK has advanced since the last timeout. Ours quoted the byte that we expected next: the wrong one before the ACK arrived, and too late after it. The ACK covered only part of the merged segment, so it prompted nothing either.
That is why dropping our packets in the dark had changed nothing.

**Fix.** The tunnel remembers the segments with data of the last 0.3 s before a relay fell silent, and sends errors that quote them ahead of the packets that it has kept.
Pinging every peer and resetting the silent, as after a lost uplink, was not tried: it takes seconds, and ends connections that we cannot dial.

`zones-entry-loss` with a move of 8 s, at three tenths of the size. The six runs went side by side at a load average of up to 230, and the lab judged them all invalid for starting payments late.

| | Added wait, p50 | p99 | Peers left in back-off |
|---|---|---|---|
| Before | 10.7; 9.7; 10.0 | 17.7; 17.9; 17.8 | 1; 2; 2 |
| After | 10.1; 9.9; 10.0 | 12.5; 12.1; 12.7 | 0; 0; 0 |

**Test.** `a_peer_that_missed_an_ack_as_the_dark_began_does_not_sit_out_its_backoff`, which failed without the fix.

**What stays.**

- The target of 11 s has not been checked on an idle machine.
- An ACK that overtakes the errors still has the old effect. The network may reorder them, or our kernel may send on that connection between the move and its proof.
- 81 of 975 of our own sockets had a timeout of over 3 s just after the move, and 40 still did ten seconds later. Probably a kept packet counts as a round trip of 8 s. It would cost time if a packet were lost then.

None of these has an expected failure. Each is a time that the timers of a real kernel decide, so a test could only bound the wall clock.

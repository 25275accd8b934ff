# listed-5: `zones-proxy` misses its 2.5 s in some runs

Rank 2. The jump is fixed. The usual 1% of connections that end is [core-15](core-15.md).

**Found** by the benchmarks of 0.7.0, which a model ran.

**Showed.** A pause of 0.5 s cost 21 to 42 s at p99, in one run of three. One such run ended 5% of its connections, and one of `zones` 2.9%.

**Trace.** A build that counted the sessions out of rest every 4 ms, in one run at full size on a busy machine. Of 3,250:

| When | Out of rest, median; most | Pings in the busiest 0.1 s |
|---|---|---|
| An ordinary second | 22 to 35; 40 to 113 | 10 to 60 |
| 5 s after a takeover | 120; 927 to 1,116 | |
| Every 4 s from then on | 28 to 42; 57 to 129 | 136 to 302 |

**Cause.** Five seconds after a takeover the node sent every peer its `channel_update` again, within half a second, resumed or not. Peers that ping after a silence then all pinged together, the wallets every 4.1 s.
Those waves fall 29.6 s and 50.1 s after the takeover, and the workloads' faults are 30 s and 50 s apart. A fault that meets one resets the very peers that cannot be dialled. That the failed runs met one is inferred: they were not kept.

**Fix.** From format level 3, a session's memo says that its peer has been told, and a successor then sends it nothing. The record of a rest is also hurried if the peer cannot be dialled. On a quiet node it waited up to 15 ms for company.

**Test.** `a_resumed_session_is_sent_our_update_only_if_it_may_lack_it` and `the_rest_of_a_peer_that_cannot_be_dialled_waits_for_no_other_record`.

Ten runs of `zones-proxy` at `704a5c71` then all passed, two at a time on 16 cores each of an idle machine:

| Fault | Added wait, p50 | p99 | Connections ended, of 3,250 |
|---|---|---|---|
| A crash | 0.29 to 0.35 | 0.75 to 0.93 | 17 to 40 |
| A handover | 0.20 to 0.27 | 0.53 to 0.69 | 0 to 3 |
| A pause | 0.50 to 0.69 | 0.87 to 1.42, and once 2.33 | 14 to 60, and once 656 |

The 656 were not traced. The slowest of them ended 1.1 s after the fault, which is when peers at an entry that is still dark are dialled through another. Twelve earlier runs, three at a time, were all invalid for starting payments late, and eight of them missed a limit.
`zones` was not run again.

**Cost.** One more record for each connection, and up to one more commit for each message of such a peer. A resumed peer learns of a changed alias or address from gossip, and no longer also directly.

**Wrong guesses.** Flapping paths, and checkpoints. Neither showed in the trace.

**Left.** Below level 3 the wave remains. A change to every channel's fees makes one too.

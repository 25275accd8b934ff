# A successor kept probing connections that the peer had reset

Rank 2. Fixed.

**Found** by a model, in [the check's run on separate machines](../independent-check.md#on-separate-machines-with-relays).

**Showed.** The peers' machine sent 16 million TCP resets, most of them presumably in a run of 20 minutes with 55 takeovers. Its peers exchanged 9 million messages. A second run of 100 s counted them: next to none
while no instance was active, and for seconds on end 10,000 to 25,000 a second after takeovers at format level 4, with 3,040 peers and `--entry own`.

**Cause, by reading.** `parse` in `floating/trials.rs` drops a segment with the reset flag, so the trial takes that peer for unheard. It sends two or more packets every 550 ms, for up to 20 s.
For 3,000 dead connections that is at least 11,000 a second. The packets that were sampled were bare ACKs that drew resets, but they came before the upgrade had ended, and were 0.8.0's.

**Why no other run shows it.** On one machine the peers are behind a stateful firewall, and few connections are dead at a takeover. Many are after a long outage, or behind a proxy or the hosts' own addresses.

**Fix and test** are those of [brook-2](brook-2.md). The kernel checks the reset and ends the connection, and its trial ends with it. The rate of packets has not been measured again.

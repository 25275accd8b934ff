# A committed packet may wait in a traffic shaper

Open. It breaks the letter of [promise 2](../../docs/promises.md), and costs no money. The fence lets nothing by.

**Found** by a model that was reproducing [votes 4](votes-4.md).

**Showed.** With a `tbf` shaper of 50 or 200 ms on the active's interface, the lab counted 5 to 38 messages of a superseded instance in four runs of seven.

**Trace.** A hook after the filter's last copied each packet as it entered the shaper's queue, and a capture timed it as it left. The link was cut in steps from 8 to 1 Mbit/s, with a queue of 200 ms and a burst of 64 kB.
The lease expired in each run. Times are from the successor's log of its takeover.

| Packets that the lab counted | The last entered the queue | The last left it | Each had waited |
|---|---|---|---|
| 17 | 108 ms before | 148 ms after | 254 to 265 ms |
| 35 | 104 ms before | 156 ms after | 243 to 265 ms |
| 13 | 111 ms before | 110 ms after | 214 to 261 ms |
| 19 | 134 ms before | 130 ms after | 247 to 265 ms |

Every late packet had its copy, and no run had an uncommitted message. In the first run one SYN-ACK, which has no data, entered after the takeover. Of four runs with other steps or queues, three had no late packet.
The fourth had one with data, which had entered 321 ms before, and two dials that the capture did not cover.

**Cause.** The packets had committed, and passed the gate and both checks while the lease held. The queue is longer than the time from the parking to the takeover. A peer sees what a slow router's queue would show it.

**Why it stays.** No hook of nftables comes after a device's queue. None of these was built:

| Option | Why not |
|---|---|
| Emptying the queue at the parking | It drops other programs' packets and the lease's own renewals, and a frozen process cannot do it |
| A longer wait for the successor | A queue has no bound, and every takeover would pay |
| A deadline on each packet | It needs a queue of a kind that heeds one, in place of the operator's |

**Test.** `known_bug_a_packet_that_waits_in_a_shaper_leaves_after_the_gate_is_parked`.

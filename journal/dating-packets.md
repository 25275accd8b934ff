# Dating packets where they leave

On separate machines the lab dated each packet on arrival, and allowed 20 ms. A queue on one host's way then looked like [a superseded instance that still spoke](bugs/noted-3.md).

| Option | Verdict |
|---|---|
| A longer allowance | It hides a true fault in every run |
| Each packet's TCP timestamp | It is set before the node's gate and the relay's. A frozen relay that wakes and passes on old packets would be excused |
| A capture on each host | Exact, but it needs a program there that outlives power losses, and clocks that the check does not step |
| The round trip of a ping | A queue towards the host would excuse a late packet |
| **ICMP timestamps** | Chosen. The host's kernel answers, past no gate, and its clock gives the wait on the way back alone |

A packet is dated by the *next* answer, which cannot have left before it. So lost answers and silence excuse nothing. The host's clock is trusted only within each answer's round trip.

**Limits.** It needs ICMP and TCP to share a queue. If ICMP waits longer, or the host's clock steps back while the way to it is queued, a late packet can be excused by that much.
The check still dates broadcasts on arrival, and the reads of peers that reach the active's own address with no relay. The lab's own hosts are judged as before.

**Tried** on one machine, with attached hosts and 0.4 s of queue on one's way. In seven takeovers, 414 packets arrived late and none had left late, by the kernel's stamps. The lab counted none.
With `no_permit_check` and a frozen relay behind that queue it counted 9, and without the switch none. It has not run on separate machines.

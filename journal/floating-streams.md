# Streams at a floating address

**The problem.** [Streams](logged-streams.md) need someone to hold ACKs back, and only the tunnel did. So the layout that the manual recommends still
ended busy connections at each takeover, and at each parking.

## Options

The plan was to put the floating address behind the same tunnel, for one path. Only the last option was built.

| Option | For | Against |
|---|---|---|
| Relays on all hosts, with ARP as their mover | One path, and relays' copies | A cluster must stay on the old path while 0.8.0 may take over, so that path stays anyway. Operators must open 17 more ports. The API needs the address at the active, so it could not move apart from the lease |
| Only the active's own relay | No new port | The relay and the listener need the same port, so raising the level would end every connection. Two more hops for each packet, and a lost host's copies are lost with it |
| A queue of netfilter | No routing, and no smaller packets | One more kernel module to require, and its protocol to speak |
| **Mark a stream's socket, and route it into a device** | A live connection becomes a stream in place. Input takes no extra hop. The holds are the tunnel's own code | A second way out, of 110 lines. No copies of input, so a successor waits for the peers' retransmissions, which it hurries |

## What had to differ

- **Input is not seen,** so the tunnel's blanking of old timestamp echoes could not serve. Linux ignores an echo that is over 2,147 s old. A stream's
  successor now leaps 3,146 s in place of 1,049, and the blanking is gone from the tunnel too, with one lock for each packet. The hazard is known only from the kernel's
  source. A test for it passed on Linux 7.3 with leaps of 66 and 1,049 s too, since that took no round trip from the echo, and so was dropped.
- **A missing route must not mean the usual route,** or ACKs would leave unheld. The table ends in a black hole.
- **The rule goes by a mark, and not by ports.** The kernel's check of the reverse path sees ports, and would drop input where it is strict.
- **The route is added only at a takeover.** A standby's device would otherwise collect the resets of a dying predecessor on its host, and send them much later.
- **No reset leaves by the detour after the process has ended.** So while a standby has another address, streams are withdrawn and send directly, as before.
- **Packets for the host's own addresses pass no rule.** Such a peer's session is not offered.

## Tests

The transport's tests of streams run in both layouts. Without the black hole, the one with a deleted device fails. The lab's tests of resuming no longer stop pings and blocks or wait for silence, as they had since
`c92b08de` and `d08e001a`. Their old forms run at level 3, which still has rests. `payments_go_on_if_that_host_is_lost_before_the_connections_rest` is gone,
since its stricter twin now strikes at the same moment.

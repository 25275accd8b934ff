# A packet that waits for ARP leaves its host after the next epoch has begun

Rank 1 by the letter of promise 2, though it costs no money. Fixed.

**Found** by an independent tester, a model, with a capture of its own that matched each relayed packet to its permit.

**Showed.** A host lost its link, was killed, and got its link back. One packet of 372 bytes then left it, 0.66 s after the successor's first greeting. With ARP held up on
purpose, packets were about 0.97 s late after at least five of six takeovers. With `unres_qlen_bytes = 0` none was, in six. None was either if the host's programs
ran on, probably because their packets pushed the old ones out of the queue.

**Cause.** The filter is at the output hook. After that the kernel keeps a packet for up to 3 s while it asks for the next hop. The packet had committed and was sent in time, so a
peer sees no more than a slow network could show it. Sockets outside the tunnel have the same fault.

**Fix.** The table `netdev picket` checks the tag again at the egress hook of each device that has neighbours, which comes after that queue. The filter
follows devices as they come, go and change names. A family's sets are its own, so a second datagram renews them.

A check against the deadline alone would have closed one way of five. The lease also passes on *before* the deadline:

| The epoch ends by | What stops the waiting packet |
|---|---|
| The deadline | The tag lapses |
| Parking or a handover, which moves the timer seconds ahead | The renewal says "parked". Bare ACKs still pass, so that peers do not back off |
| A crash, whose parent releases the lease | The tag is made from the holder's id, and the parent revokes it first |
| A recall at a relay | The relay revokes its tag before it confirms |
| A later epoch at a relay, whose permits would have renewed the same tag | The relay takes a new tag for each holder |

**Other options,** none of them built.

| Option | Why not |
|---|---|
| `unres_qlen_bytes = 0` | It changes the whole host, and as we recall the kernel's code, the newest packet still waits |
| Flushing the neighbour at the deadline | It needs a process that runs, and the case is a host whose processes are dead or frozen |
| An eBPF program at `tc` | It needs `CAP_BPF` outside any user namespace |

**Costs.** Hosts need Linux 5.16. A saved copy of the whole ruleset now names devices, and by our reading a kernel before 6.16 refuses it if one is missing at boot. The runbook says
so. Only one kernel, 7.3, was tried. A queue after the hook, such as a shaper's, counts as the wire, and so does a VPN that clears the priority.

**Tests.** The eight `a_packet_that_waits_for_arp_*`, for the tunnel and for plain sockets. Two show that the packet leaves while the lease holds. The other six fail without the second check.

# A packet that waits for ARP leaves its host after the next epoch has begun

Rank 1 by the letter of promise 2, though it costs no money. Open.

**Found** by an independent tester, a model, with a capture of its own that matched each relayed packet to its permit.

**Showed.** A host lost its link, was killed, and got its link back. One packet of 372 bytes then left it, 0.66 s after the successor's first greeting. With ARP held up on
purpose, packets were about 0.97 s late after at least five of six takeovers. With `unres_qlen_bytes = 0` none was, in six. None was either if the host's programs
ran on, probably because their packets pushed the old ones out of the queue.

**Cause.** The filter is at the output hook. After that the kernel keeps a packet for up to 3 s while it asks for the next hop. The packet had committed and was sent in time, so a
peer sees no more than a slow network could show it. Sockets outside the tunnel have the same filter, and were not tried.

**Not fixed.** A filter at each device's egress hook should come after that queue, but needs Linux 5.16 and must follow the devices. Turning the queue off would
drop the first packet to each neighbour for the whole host. Neither was built. The promise's limits now name it.

**Test.** `a_packet_that_waits_for_arp_still_leaves_after_a_recall` shows it, and will fail once it is fixed.

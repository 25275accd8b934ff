# An active whose path drops large packets keeps the lease

Rank 2. Fixed, with a floating address or an `[entry]`.

**Found** by an independent tester, a model.

**Showed.** No payment passed for 60 s beside two sound standbys, and every check was green.

**Cause.** Reach was judged by handshakes, which are small.

**Fix.** [Health by progress](../health-by-progress.md#the-second-version).

**Test.** `an_active_whose_path_loses_large_packets_hands_over` and `a_routed_address_leaves_a_host_whose_path_loses_large_packets`, which failed first.
The tester's case passes on the real programs.

**Second fix,** for one peer or a minority, which move nothing. After 4 s the node logs the peer's address, and sends both kernels an ICMP error that limits packets to 576 bytes. If most are narrow it waits 25 s, so that other hosts are tried first.

**Test.** `a_narrow_connection_passes_large_messages_both_ways_once_it_has_shrunk` and `one_peer_whose_path_loses_large_packets_is_paid_with_no_handover`.

**Left.** Linux forgets the limit after ten minutes, so the stall recurs. A peer that gets no ICMP goes on sending large packets. Over IPv6, or at the hosts' own addresses on one segment, the node has no raw socket to send it from.

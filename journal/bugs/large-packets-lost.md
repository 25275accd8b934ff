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

**Third fix.** Linux forgets that limit after ten minutes, a peer may get no ICMP, and over IPv6 or at the hosts' own addresses on one segment the node cannot send any.
In each case it now ends the connection, and dials with a segment size of 536, which both ends keep to. `one_that_cannot_shrink_is_dialled_again_with_small_packets` shows it, over IPv4 with no floating address.
It costs that peer one reconnection for each instance, also if its path was only very lossy.

**Left.** The same cases for a peer that cannot be dialled. A caller's segment size is the listener's, and is fixed before the node knows who calls. A small one for all would triple the packets of every HTLC.
`known_bug_a_caller_that_can_be_neither_shrunk_nor_dialled_stays_narrow` shows it.

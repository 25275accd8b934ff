# An active whose path drops large packets keeps the lease

Rank 2. Fixed, where two or more peers with most of the capacity are affected.

**Found** by an independent tester, a model.

**Showed.** No payment passed for 60 s beside two sound standbys, and every check was green.

**Cause.** Reach was judged by handshakes, which are small.

**Fix.** [Health by progress](../health-by-progress.md#the-second-version).

**Test.** `an_active_whose_path_loses_large_packets_hands_over` and `a_routed_address_leaves_a_host_whose_path_loses_large_packets`, which failed first.
The tester's case passes on the real programs.

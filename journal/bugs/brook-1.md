# A later routing rule let ACKs pass the log

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. After `ip rule add` on a host with a floating address, a frozen active's host acknowledged offers that had not committed. The successor resumed those
connections with gaps that nothing could fill.

**Cause.** Only a routing priority and a mark led a stream's packets into the detour, and nothing checked that they came.

**Fix.** The packet filter notes such a packet before any other rule, and drops it at any other device. Once a second, each stream compares the kernel's count of its segments with
what the detour has seen. If they have been missing for 0.4 s, all streams are withdrawn, and go on as ordinary connections once that has committed. `picket status` says so.
The detour is tried again after ten minutes.

**What failed.** The filter alone would turn that command into an outage. The first remedy withdrew only the stream that had been found, and took only input and new output as evidence.
Idle connections then went dark one by one, and the lease changed hands four times in 25 s.

**Tests.** `a_packet_for_the_detour_leaves_by_no_other_device_whatever_becomes_of_its_mark` in `filter.rs`, and
`a_stream_whose_packets_miss_the_detour_goes_on_once_its_withdrawal_has_committed` in `crates/transport/tests/endpoint/streams.rs`.

**Cost.** One system call a second for each stream. On such a host, peers wait a few seconds every ten minutes, and a takeover resets them.

# After 60 s of a stuck address, the node hung up on the peers that it had rescued

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. Forwarding stopped at about 65 s for good. If the address was stuck at a cold start, it never began.

**Cause.** After a minute the address was presumed to have moved, and the stopgaps took that for its return.

**Fix.** A presumption only lets packets leave. Stopgaps end when a packet has proved the address. [The address has a trial](../trial-of-the-address.md) for a cold start.

**Tests.** `a_stuck_address_serves_no_peer_however_long_it_is_presumed` in `crates/entry/tests/placement`, and `an_address_stays_stuck_while_packets_only_leave_by_it` in `floating/paths.rs`.

**Cost.** Up to 32 handshakes a second, while most large peers have no sound connection through the tunnel.

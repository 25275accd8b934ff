# With anycast, no connection could begin once BIRD had died on the active's host

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. The router checked sources, and so dropped the address's packets from that host.

**Cause.** Every handshake left by the active's own host. **Fix.** If channel peers' packets have for 2 s entered only elsewhere, it leaves where the last one did.

**Test.** `a_handshake_avoids_the_own_host_once_packets_enter_only_elsewhere`, in `crates/transport/src/tunnel/flows.rs`.

**Left.** With no connection at all, it still leaves by the own host. Peers are then dialled from that host's own address.

# Probes of a dead connection spoilt a new one with the same ports

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. Peers called again from the same ports. At the next handover, half of them could not pay for 20 s.

**Cause.** A trial went on for 20 s after its connection had ended, and the keeper's probes for 80 s. The new connection's hold learnt their timestamps and sequence numbers.

**Fix.** A trial ends with its connection. The keeper forgets a connection once a later one has its ports. It costs nothing.

**Test.** `nothing_of_an_ended_connection_is_sent_once_another_has_its_ports`, in `crates/transport/tests/endpoint/streams.rs`.

# edge 12: without a floating address, real peers are away for up to minutes

Rank 2. No fix is possible on our side.

**Found** by a model that read the code and the journal.

**Showed.** Up to 62 s in 100 takeovers: see [the trials](../../docs/internals/interop.md). It was not run again.

**Cause.** The peer holds a connection to a host that has gone silent, and refuses a second: LND for 71 s, and ldk-node for 19 s. Or it cannot be dialled.

**Why it stays.** Only a packet from the old host's address can end that connection, and sending one from another host is what the floating address does. Our own part is
bounded: a peer that refuses is dialled again within 0.5 s, for the first 150 s or so (`crates/transport/src/dial_plan.rs`), and an instance that dies on a live host resets its connections.

**Test.** `a_successor_at_another_address_ends_the_connections_of_a_silent_host` is expected to fail.

# A peer that called again got a new allowance

Rank 3. Fixed.

**Found** by a model that tested 0.9.0. A peer sent 1.3 MB of junk on each connection, and so wrote 18 MiB a second to every store.

**Cause.** The allowance was the connection's. **Fix.** The endpoint keeps it for as long as it keeps the peer. It costs nothing.

**Test.** `nor_does_it_from_one_that_keeps_calling_again`, in `crates/transport/tests/endpoint/streams.rs`.

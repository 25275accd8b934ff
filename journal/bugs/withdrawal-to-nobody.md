# A withdrawal with no outputs panicked the chain service

Rank 3. Fixed. No call could reach it, since the API refuses an empty list.

**Found** by `crates/chain/tests/chain/fuzz.rs`, in its first run. It damages the sources' answers among random blocks, closes, calls and takeovers.

**Fix.** The service refuses such a payment itself, and a payment or estimate of more than all bitcoin, whose sum could overflow.

The same kind of test for the shards, `crates/router/tests/forwarding/fuzz.rs`, found nothing in 9,000 seeds.

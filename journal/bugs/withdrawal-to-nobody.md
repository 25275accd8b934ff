# A withdrawal with no outputs panicked the chain service

Rank 3. Fixed. No call could reach it, since the API refuses an empty list.

**Found** by `crates/chain/tests/chain/fuzz.rs`, in its first run. It damages the sources' answers among random blocks, closes, calls and takeovers.

**Fix.** The service refuses such a payment itself, and a payment or estimate of more than all bitcoin, whose sum could overflow.

The same kind of test for the shards, `crates/router/tests/forwarding/fuzz.rs`, found nothing in 10,000 seeds, with 6,761 settled forwards
and 7,001 closes. Its first version offered no forward at all, by a wrong total in the onion. It now fails unless it reaches each kind of ending.

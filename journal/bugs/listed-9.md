# listed 9: standbys took 23 to 38 s to protect the node again

Rank 3. Not reproduced, and probably fixed with [ledger-1](ledger-1.md).

**Found** by the project's own runs, in two of three of [`zones-proxy.toml`](../release-timings.md) and one of five of [`aged.toml`](memory-after-a-load.md). It usually takes under 2 s.

**Likely cause.** Under 0.7.0 a standby joined only if a probe was answered before the next head came. Both workloads have hosts 2 ms apart and syncs of 3 ms, so writes overlap, and it had to wait for a lull.
That is from reading the code. The runs' logs were not kept.

**Attempt.** `zones-proxy.toml` at a tenth of its size, with the active killed, on a busy machine, whose stalls make lulls. Seconds until its host protected the node again, in one run each:

| Syncs; payments a second | 0.7.0 | Now |
|---|---|---|
| 3 ms; 400 | 0.9 | 1.1 |
| 10 ms; 400 | 1.3 | 1.4 |
| 10 ms; 100 | 1.7 | 1.3 |
| 25 ms; 100 | 3.1 | 1.2 |

**Test.** That of ledger-1, and `protected_after_s` in `aged.toml`.

# core 16: freezes with a floating address were never run at real round trips

Rank 2. Now run. What it shows is [core 15](core-15.md), which is open.

**Found** by a model that read the journal.

**Showed.** `internet.toml` with a freeze of the active in place of each of its three faults, before and after the table `ip picket` of [quota 4](quota-4.md). The load average was 120 to 180, with
up to 20% of CPU time stolen, and the lab started payments late in every run. So the times are rough.

| | 99% of channels, less allowance | Added wait, p99 | Connections ended |
|---|---|---|---|
| Before, one run | 1.0, 5.8, 2.7 s | 50 s, or past the run's end | 441 to 467 |
| After, two runs, with other clusters and builds beside them | 4.3 to 20.1 s | 15 to 49 s | 221 to 604 |
| Before, two runs at a quarter of the size | 0.4 to 2.6 s | 22 to 54 s, or past the end | 80 to 172 |
| After, two such runs, at the same time as those | 0.4 to 2.4 s | 21 to 53 s, or past the end | 104 to 166 |

The second row had up to 7,120 updates in flight as a fault struck, against 616 in the first. Side by side the builds do not differ, so we put that row down to the machine. An idle one has not confirmed it.

No message of a superseded instance was seen, and no channel closed. Each full run counted 7 to 9 payments as lost, and 10 to 13 channels as out of balance. In the one that was traced, every such payment
was still pending at the end, for one of four wallets that had been reset at the last freeze, 55 s earlier, and may take 60 s to call again.

**The balances are no loss.** A rerun counted 12 mismatches. Those that the lab names had HTLCs pending at both ends, and most are on the routes that it names for the 8 unresolved payments. The drain of 30 s ends 55 s after the last freeze.
Three runs that might drain for 120 s, and were otherwise the same, ended after 29, 35 and 37 s with no mismatch, lost payment or closed channel. On twelve cores, two at a time, 99% of channels took 2.2 to 4.7 s.

**Cause.** A peer that sends anything during a freeze is reset, even for a ping, and that is over 1% of channels among those that we cannot dial. Their own wait to call again is the p99.

**Left.** Whether resetting them after 300 ms and four round trips, and not after 6 s, ends more of them was not compared.

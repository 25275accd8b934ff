# A host that had started again kept 100 MB more than the others

Rank 3. Fixed.

**Found** by `aged.toml` with a tenth of its history: a host that started again took 354 MB, where it had taken 186. The limit is 300.

**A wrong guess** was attribution data, which had made the log 60% longer in the same hours. But the log's greatest length does not depend on it, and a load holds only a few pages.

**Cause.** A load decoded and applied its pages on a thread for each of the machine's 32 cores. Each thread has a heap of its own in the allocator, which keeps what was freed until that thread
next allocates. After the load they never did.

These are single runs of `peak.toml` on a busy machine, with a standby killed after 24 s. A standby that was never killed took 118 to 131 MiB.

| Threads | Then | Peak, MiB | 15 s later |
|---|---|---|---|
| 32 | | 224 | 221 |
| 32 | The allocator's purge delay is 0 | 204 | 197 |
| 32 | Each thread and the standby's own give their free memory back | 216 | 144 |
| 2 | | 177 | 158 |
| **4** | The same | 146 | 133 |

**Fix.** Four threads at most, which give their free memory back at the next tick. The standby's own thread does not, since a takeover may be waiting for it. A page of 4 MB took about 30 ms with 4 threads
as with 32, because fetching bounds a load.

| After the fix, as shipped, on 16 cores of a busy machine | |
|---|---|
| `aged.toml` with a tenth of its history, MB (300). The peak is now the first active's | 276, 275, 276, 278, 275 |
| `peak.toml`, MB (250); 208 before | 206, 205 |
| The cost: first forward after a cold start with 72,500 channels, s, in turn | 2.46, 2.22, 2.41; before, 2.14, 2.23, 2.37 |

Two of those runs missed other limits. The second of `aged.toml` had an outage of 3.9 s at p99 (3), and its returning host took 38 s to count as healthy (30), where the other four took 1.1 to 1.6 s.
That was not traced. The first of `peak.toml` had a p50 of 5.07 ms (5).

**Test.** `node_rss_mb` in `aged.toml`. No test of the suite covers it.

**Left.** About eight threads each copy the history's open segment, of up to 1 MB, several times a second. They cause most of a steady instance's page faults. What they keep was not measured.

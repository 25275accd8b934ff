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

**Test.** `node_rss_mb` in `aged.toml`. No test of the suite covers it.

**Left.** About eight threads each copy the history's open segment, of up to 1 MB, several times a second. They cause most of a steady instance's page faults. What they keep was not measured.

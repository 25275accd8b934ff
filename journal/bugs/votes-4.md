# votes 4: an active whose link is too thin for its load keeps the lease

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** At 50 payments a second and `store.failover_ms = 500`, what the active's host could send was cut in steps to 1.5 or 1 Mbit/s, with a queue of 50 ms. Under a quarter
of the load got through for 16 to 20 s. Every run ended with an expired lease, and none with a yield. A thin link at a standby cost nothing.

| Seconds under a quarter of the load | `e5e0cc5` | An earlier build since 0.5.0 |
|---|---|---|
| Cut in steps | 18, 16, 17, about 20 | 10, 7, 4 |
| Cut at once | 15 | 18 |
| In steps, at the default `failover_ms` | 14, 5 | 4, 4 |

These are few runs on a busy machine. They suggest that a fix since then has made it longer, and do not prove it.

**Likely cause**, from reading only. `Count::Links` needs a slow round trip as well as slow commits, and a short queue drops packets without delaying them much. And
`handle_progress` lets the thin host keep the store's lead, through which the standbys' own writes must go.

**Fix.** None was tried. Slow commits alone must not move the lease, since slow disks on all hosts cause them too.

**Test.** None yet.

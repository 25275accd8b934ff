# listed-35: workloads miss their own limits

Rank 3. Partly fixed.

**Found** by a model that compared the release's runs with the workloads.

| Workload | State |
|---|---|
| `zones-proxy-loss`, `zones-own-loss` | [Corrected, and callers are now spread](zone-loss-limits.md) |
| `zones-slow-move` | Open, and not run again. Its median was 8.99 to 9.09 s against 9, of which the move takes 8 and the takeover about 0.25. The rest is a trial's round trip, and 3,300 payments that have piled up. Only the workload shows it |
| `regions`, `fleet-250k` | Open. They miss targets of speed and size, which the promises do not cite |

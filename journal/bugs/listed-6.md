# listed 6: the node failed payments of healthy peers

Rank 2. Partly traced.

**Found** by the check of 0.7.0, on a busy machine.

| Case | State |
|---|---|
| 44 behind a proxy | Fixed: [trace 2](trace-2.md) |
| 14 with seed 70021, in a backlog of 36,000 | Not reproduced: none of 29,374 failed at 0.4 of the size, on eight shared cores. That backlog was smaller. 99% of channels took up to 21 s, which is [core 3](core-3.md) or the machine |
| 190 beside changes of members | Not reproduced: none of 25,758 failed beside two replacements, with seed 70731 at 0.35 of the size. The first run's seed is unknown |

**Left.** Both need a run at full size on a quiet machine.

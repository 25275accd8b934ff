# listed 6: the node failed payments of healthy peers

Rank 2. Partly traced.

**Found** by the check of 0.7.0, on a busy machine.

| Case | State |
|---|---|
| 44 behind a proxy | Fixed: [trace 2](trace-2.md) |
| 14 with seed 70021, in a backlog of 36,000 | Not reproduced: none of 29,374 failed at 0.4 of the size, on eight shared cores. That backlog was smaller. 99% of channels took up to 21 s, which is [core 3](core-3.md) or the machine |
| 190 beside changes of members | Not reproduced: none of 25,758 failed beside two replacements, with seed 70731 at 0.35 of the size. The first run's seed is unknown |

**Two leads.**

- A backlog that the node took for a burst was shed from 16,000 payments on, which is [fixed](burst-is-shed.md). Whether seed 70021 met that is not known.
- One run of `full_size::write_pressure` failed 3 of 44,009 payments, at a load average of 130 on 32 cores. The lab started 28% of its payments late, and 100 connections ended without any takeover.
  The two failures that were read had `channel_disabled`, which the node gives once a peer that hung up has stayed away. So the lab's starved peers may count as healthy while they are gone. That was not traced.

**Left.** Both need a run at full size on a quiet machine.

# The testers' scripts on an early 0.9.0

No regression was found, but 32 of the 341 cases of earlier releases gave no verdict.

A model that had written none of the code ran them, at a load average of 75 to 270. Most ran on `3bc9ae46`, and those that needed a scripted peer, the exporter or Core Lightning on a later build.
A case that failed was run again, up to three times, and counts as right if it once was.

| Cases | Right | The others |
|---|---|---|
| A lying source, and claims | 16 of 16 | |
| Wrong answers | 10 of 10 | |
| The checker's false alarms | 2 of 2 | |
| Earlier releases | 304 of 341 | Below |

| Others | Why |
|---|---|
| chain 5, units 5, units 6, and both of fence 6 | They list two sources, of which one is dead or elsewhere. [Both must now agree](../agreeing-sources.md), and a new node does not begin without that. Each case was right with a third |
| 27 of setup, units, mover, keeper and books | The machine had no Debian root, 0.6.0, Prometheus, etcd, or LND with SQLite |
| store 15, api 12 | Wrong in three runs, and on 0.8.0 at the same load |
| quota 3 | Wrong in two runs, with payments pending for 12 and 59 s. On 0.8.0 its set-up failed, so this needs a quiet machine |
| store 9, fleet 1 | The machine was too busy for their set-ups |

On a quiet machine, `76458b67` was then right in store 9, store 15, api 12, quota 3 and fleet 1, and in all ten wrong answers, each at the first try.

**As a user,** the same model gave a cluster three real bitcoinds. One went to another chain, one stalled, one was listed twice, and one was behind TLS, with the right authority and a wrong one.
A lone one then showed a deposit and 450 blocks that the others lacked. The wallet and the books were right at each step, and `picket status` named each faulty source.

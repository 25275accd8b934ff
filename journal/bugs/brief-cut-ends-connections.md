# A cut of a few seconds ends connections that would have survived

Open. Forwarding resumes in time, and the node failed no payment.

**Found** by a model that tested the fix for [a one-way cut](one-way-cut-keeps-the-address.md). Each row is one run on a busy machine, with the peers of `zones-slow-move` at a tenth of the size.

| What cannot send to peers | Build | Connections ended, of 325 | Added wait at p99, s |
|---|---|---|---|
| A standby, for 4 s, behind a proxy that waits 6 s | Before that fix | 0 | 7.5 |
| | After | 108 | 30 |
| The same, for 2.5 s | After | 0 | |
| The active's host, with the routed address, for 3 s | Before | 48 | 54 |
| The same, translated | After | 67 | 60 |

**Causes,** from reading the code.

- Behind a proxy, a path is lost as soon as its host has no uplink. Arriving packets used to excuse a one-way cut, however long. Now one of about 3 s counts, as a silence of 3 s does.
- When the active reaches peers again, `uplink_returned` ends each connection that has backed off three times, also if its peer cannot be dialled.

**Not tried.** Keep the connections of peers that cannot be dialled, and have the tunnel send again what it holds for them.

**Test.** None.

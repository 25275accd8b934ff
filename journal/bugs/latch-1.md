# latch 1: a takeover commits ahead of the store's notice, and a revoked commitment is broadcast

Rank 1. Fixed. It is [backs 1](backs-1.md) on the real programs, which has the cause, the fix, the tests and the cost.

**Found** by an independent tester, a model, from the simulation's lead.

**Showed.** All instances were stopped, and the store's leader was paused. The other two hosts took over, forwarded, lost power, and returned with disks from before the pause.
The leader woke just before their members started. No channel was in doubt, the node force-closed for an old HTLC, and LND took 2,552,000 sat.

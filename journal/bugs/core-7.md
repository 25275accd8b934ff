# core 7: losing the active while every quorum has a slow disk can pass 10 s

Rank 3. Open.

**Found** before 0.5.0, with 300 ms syncs: 10.9 to 12.5 s to 99% of channels. [The lease's journal](../lease.md#a-takeover-on-a-slow-store) has the runs.

**Tried.** With the fix of [core 6](core-6.md), `rolling-trouble.toml` ran once at full size, with the three instances on twelve cores. Its worst fault took 6.0 s. The run was invalid, since 1.2% of payments started late.

**That is no sign of a fix.** The file slows the store's leader and then cuts the active's power. In three runs of three those were one host, so the quorum that was left was quick,
and the loss cost 0.9 s in the run above. The case needs slow disks on both other hosts, and that has not been run.

**What bounds it.** A lease of three to five syncs, a probe and the swap, and then a dozen commits in turn for each payment.

**Test.** None yet.

# listed-8: with no routed address, a lost host ends the connections that entered there

Rank 2. Open. No fix is possible for a peer that cannot be dialled.

**Found** by a model that read the manual and the journal.

**Why it stays.** A TCP connection ends with its address, and such a peer calls again when it chooses to. [The zones](../zones.md) have the runs.

**Test.** None in CI. `zones-proxy-loss` and `zones-own-loss` measure it.

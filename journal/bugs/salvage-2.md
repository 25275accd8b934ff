# salvage 2: a new cluster at the routed address blocked the recovery

Rank 2. Undone, and in no release.

**Found** by a tester, a model. With [setup 1](setup-1.md), the guard had begun to knock at a routed address, to find a node whose hosts were all replaced. Only the peers' port
answers there, so another cluster passed for this one. The knock is gone, and such a node is again not seen. There is no test.

# salvage 1: a raised expiry delta was never announced

Rank 2. Fixed, and in no release.

**Found** by a tester, a model: every forward failed after such a move. It is the failed attempt of [mover 8](mover-8.md), which has the test.
A changed update now counts as disabled, so the node's first one differs from it.

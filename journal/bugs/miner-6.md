# miner-6: one source of three closed a channel with an old splice

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.9.0.

It is the same bug as [graft-3](graft-3.md).

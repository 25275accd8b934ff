# clerk-3: after a splice out, LND routed nothing over the channel

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.9.0.

It is the same bug as [graft-4](graft-4.md).

# herald-10: the usual self-signed certificate reaches no bitcoind

Rank 3. Open.

**Found** by an independent tester, a model, on 0.9.0.

It is the same bug as [tenant-6](tenant-6.md).

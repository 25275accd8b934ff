# noted-26: a close's return date left out its HTLCs

Rank 3. Fixed.

**Found** by a model, in the documents of 0.9.0.

It is the same bug as [miner-10](miner-10.md).

# noted-15: `wallet send --all` kept no reserve for a zero-conf channel

Rank 3. Fixed.

**Found** by a model, in the documents of 0.9.0.

It is the same bug as [miner-7](miner-7.md).

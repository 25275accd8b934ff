# noted-16: `open max --coin --zero-conf` left a funding that could not be raised

Rank 1. Fixed.

**Found** by a model, in the documents of 0.9.0.

It is the same bug as [miner-5](miner-5.md).

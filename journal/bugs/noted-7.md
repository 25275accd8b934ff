# noted-7: a stuck routed address ends connections, and holds payments past 10 s

Rank 2. Open, with no test.

**Found** by a model, in the documents of 0.9.0.

**Showed.** In `stuck-address` about 2,600 connections ended, 4,200 payments waited over 10 s, and the median one 24 to 31 s.

**Cause.** A peer that refuses a second connection, or cannot be dialled, waits for its own timeout. See [the design](../stuck-address.md).

**Suggested,** and not tried. Reset those peers from the stuck address, where the network does not filter sources.

# One source's mempool was believed about a close

Rank 1. Fixed.

**Found** by a model that had not written the rule for sources, and tried to get round it with one liar among three.

**Showed** in two ways.

- The liar showed our withheld commitment with an empty witness, which the peer can supply. The node took it for public and broadcast it, although it may have been revoked.
- The liar showed the peer's real commitment with 60 kB of junk in its witness. Our child paid for that weight: 744,080 sat in place of 33,320.

**Cause.** A transaction's id covers no witness, and only the id, or only our signature, was checked.

**Fix.** A spend of a funding in a mempool counts only if it has our signature, and the four items of a 2-of-2 witness at their usual sizes.

**Tests** are in `crates/chain/tests/chain/mempools.rs`, and both were seen to fail. The finder's second one compared two runs whose bids rose over a varying number of blocks, and failed in
9 of 31 runs with the fix. It now mines no block, and holds the child to the estimate.

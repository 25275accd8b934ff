# noted 5: mainnet took a cluster with no arbiters

Rank 2. Fixed.

A model found it in the manual of 0.9.0, which only advised them. Without arbiters a power cut at two hosts puts every channel in doubt, and [an absent peer's HTLCs can be lost](edge-3.md).
It is now the risk `no-arbiters`. [noted-20](noted-20.md) has the test and the cost.

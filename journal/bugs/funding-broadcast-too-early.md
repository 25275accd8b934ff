# A funding that confirms before `picket fund` is lost

Rank 1. Open.

**Found** by a tester, a model, with bitcoind and LND, by doing what the manual forbids. While the transaction was in the mempool,
`picket fund` opened the channel. One block later it answered that the input was spent, although the peer was still waiting.

**Cause.** The inputs are looked up among the unspent coins.

**Why it is open.** A rescue would also have to find the funding in a block that has been scanned, and book it there.

# A funding that confirms before `picket fund` is lost

Rank 1. Fixed, while the peers still wait.

**Found** by a tester, a model, with bitcoind and LND, by doing what the manual forbids. While the transaction was in the mempool,
`picket fund` opened the channel. One block later it answered that the input was spent, although the peer was still waiting.

**Cause.** The inputs are looked up among the unspent coins.

**Fix.** The channels' outputs are looked up first. A transaction that is in a block passes no further check, since a refusal could only lose its coins.
It is logged with that block, which is [read again](sweep-10.md) once the peers have signed.

**Left.** If an opening has ended first, by a takeover or because its peer gave up, nobody will sign, and the coins are lost.

**Test.** `a_funding_that_confirms_before_it_is_handed_or_signed_for_opens_its_channel`.

**Cost.** Such a funding can pass `funds.ceiling_sat` or the wallet's reserve. Both raise their alerts.

# teller 3: an opening's stream said "never broadcast" of a channel that opened

Rank 3. Fixed, and never released. It came with the [rescue of early fundings](funding-broadcast-too-early.md).

**Found** by a tester, a model, with LND, in 2 of 2 runs.

**Cause.** The stream waits until every channel of the batch is signed, and fails if one cannot be. That is right only before the transaction has confirmed.

**Fix.** Once it is in a block, only the stream's own channel counts.

**Test.** `a_batch_that_confirmed_early_opens_the_channels_whose_peers_still_wait` now reads the stream.

**Cost.** None.

# fence 10: an active with a stale bitcoind yields to a standby that is as stale

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Two hosts' bitcoinds lost the network. They passed the lease between them, and the third never got it.

**Cause.** The first standby to answer was taken, whatever its height.

**Fix.** Both answers are compared. If any host's source is ahead of the active, only such a host is better on that count. See [fence 12](fence-12.md).

**Test.** `a_stale_source_yields_only_to_a_host_that_is_ahead`.

**Cost.** None.

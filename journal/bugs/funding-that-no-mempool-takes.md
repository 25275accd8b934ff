# `picket fund` commits channels to a transaction that no mempool takes

Rank 3. Fixed for a signed transaction.

**Found** by a tester, a model, on a real bitcoind. The command said `opening`, and a better transaction was then refused.

**Cause.** The fee rate was checked like the wallet's own, which is rounded up and then raised to the floor. So any fee passed for
1 sat/vB. Dust was not looked for. A repeat was checked again, and so was refused once the floor had risen.

**Fix.** The rate is compared unrounded, dust is refused, and neither check applies to a transaction that is already logged.

**Test.** `what_no_mempool_takes_is_refused_unless_the_peers_have_signed`, seen to fail.

**The rest.** A rival in the mempool, a relative lock and an immature coinbase still passed in 0.7.0. A signed transaction now goes to `testmempoolaccept` first,
and is refused if every source that answers refuses it. An unsigned one cannot be tried. One that the node broadcasts in vain raises [the alert](sweep-3.md).
The test is `a_funding_is_refused_if_no_mempool_takes_it_or_signing_would_change_its_id`.

# `picket fund` commits channels to a transaction that no mempool takes

Rank 3. Partly fixed.

**Found** by a tester, a model, on a real bitcoind. The command said `opening`, and a better transaction was then refused.

**Cause.** The fee rate was checked like the wallet's own, which is rounded up and then raised to the floor. So any fee passed for
1 sat/vB. Dust was not looked for. A repeat was checked again, and so was refused once the floor had risen.

**Fix.** The rate is compared unrounded, dust is refused, and neither check applies to a transaction that is already logged.

**Test.** `what_no_mempool_takes_is_refused_unless_the_peers_have_signed`, seen to fail.

**Open.** A rival in the mempool and a relative lock still pass, as does an immature coinbase, by reading. The node keeps sending the
transaction, and no money is lost.

# ports 6: what a reindexing bitcoind refused waits for the next block

Rank 3. Fixed.

**Found** as a lead by a tester, a model, and reproduced in the chain service's tests.

**Showed.** A withdrawal was refused as `non-final`, and was not sent again when bitcoind had caught up. With one source, a commitment or a claim lost a block likewise.

**Cause.** A refusal counted as final until the node's tip moved, and a source that catches up does not move it. A source that is over 288 blocks behind is sent nothing,
but it was sent all that had waited once it came within 288.

**Fix.** If a source refuses a broadcast while it is loading blocks below the node's tip, all that is unconfirmed goes out again when it reaches that tip. The service chooses afresh,
so nothing that has been replaced, cancelled or withheld is repeated. Holding broadcasts back from such a source was rejected: one that stays behind may still relay them.

**Test.** `a_withdrawal_that_a_reindexing_source_refused_is_sent_again_once_it_has_caught_up`, and the same for a commitment. Both failed without the fix. They use the simulated chain, not a real bitcoind.

**Cost.** One more round of broadcasts, to every source, each time that this happens.

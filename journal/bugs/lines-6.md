# lines 6: what a bitcoind refused after a crash waits for the next block

Rank 3. Fixed. It is a gap in the fix of [ports 6](ports-6.md).

**Found** by an independent tester, a model, on 6cbdf33.

**Showed,** in 2 of 2 runs. The only source was killed, and came back without its last two blocks. It refused a withdrawal as `non-final` and caught up. 45 s later the withdrawal was in no mempool. By reading, claims took the same path.

**Cause.** `send_one` in `crates/chain/src/source/poller.rs` noted a refusal only if the source said that it was loading blocks. One that has crashed has lost the headers too, and does not know.

**Fix.** Every refusal is noted with the source's height. As before, one at the node's tip is forgotten, and one below it has all that is unconfirmed sent again when the source gets there.

**Test.** `a_withdrawal_that_a_crashed_source_refused_is_sent_again_once_it_has_caught_up`, in `crates/chain`, seen to fail.

**Cost.** A source that only gets a block later than the others, and refuses something meanwhile, now also causes one more round of broadcasts: at most one for each such source and block.

# A bid rose while no mempool had the claim

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** bitcoind forbade both calls that broadcast, for 20 blocks. Once that was mended, the first transaction in any mempool paid 999,800 sat. A tower did the same, and by reading so did `picket recover`.

**Cause.** A bid was dated when it was made, whatever became of its broadcast.

**Fix.** [When a bid counts as left out](../bids-that-were-heard.md).

**Test.** `nor_while_they_refuse_it_whoever_is_active` in `crates/chain/tests/chain/outages.rs`, the test of [sentry-2](sentry-2.md), and `an_htlc_on_our_own_commitment_is_taken_back_once_the_wallet_has_a_coin` in `crates/recovery`.

**Cost.** Refusals are told apart by bitcoind's words. If a release renames one, such a claim stays at the estimate until a source takes it.

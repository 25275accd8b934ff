# chain 2: dust is spent at a loss, and a stranger's dust locks the wallet

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as a fee of 639,425 sat where 7,025 would do, and as a withdrawal that drew so much dust that it could not relay.

**Cause.** BDK's selection falls back to a random draw over all coins, also those that cost more than they hold.

**Fix.** The node selects for itself (`crates/chain/src/bidder/payment.rs`), among the coins that are worth something once spent:
the smallest that leaves ample change, or else the largest first.

**Test.** `a_strangers_dust_is_not_spent`, seen to fail on 0.5.0. Both scripts are right.

**Cost.** No search for a set of coins that needs no change, and small coins are used up later than they were.

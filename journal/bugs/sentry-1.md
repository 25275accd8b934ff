# The node gave half a claim to miners while its bitcoind caught up

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** After 70 blocks away, bitcoind took two blocks a second. Taking back 2,000,000 sat cost 999,800, against 452.

**Cause.** Each greater height counted as a block that had left the bid out.

**Fix.** [When a bid counts as left out](../bids-that-were-heard.md).

**Test.** `no_bid_rises_for_the_blocks_that_the_sources_catch_up_on` in `crates/chain/tests/chain/outages.rs`. It paid 842,114 sat before.

**Cost.** A successor raises an inherited bid one call to bitcoind later.

# crews 8: a block reward that is paid to a deposit address never reaches the wallet or the books

Rank 3. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs. Mine a block to a deposit address, and 120 more. `picket wallet` says 0, and still does over 800 blocks
later. No document excepts such coins. They are not lost: the seed's descriptors (`picket recover wallet`) show them.

**Cause.** `scan` in `crates/chain/src/scan.rs` skips each block's first transaction for good.

**Suggested fix,** untried. Leave a coinbase out only for the 100 blocks in which it cannot be spent.

**Test.** `a_block_reward_that_is_paid_to_a_deposit_address_is_seen`, in `crates/chain`, is expected to fail. It covers the scan,
not the wait of 100 blocks.

# crews 8: a block reward that is paid to a deposit address never reaches the wallet or the books

Rank 3. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs. Mine a block to a deposit address, and 120 more. `picket wallet` says 0, and still does over 800 blocks
later. No document excepts such coins. They are not lost: the seed's descriptors (`picket recover wallet`) show them.

**Cause.** `scan` in `crates/chain/src/scan.rs` skips each block's first transaction for good.

**Fix.** The scan keeps a coinbase that pays the wallet aside, and gives it to the wallet and the books as part of the hundredth block after. Putting it in the wallet at
once and leaving it out of selection, as the tester suggested, is unsafe: a standby on 0.5.0 would spend it early, and any miner could so make a claim invalid.

**Test.** `a_block_reward_joins_the_wallet_as_it_matures_and_follows_reorganisations`, in `crates/chain`. It replaces the test that was expected to fail, which asked for the unsafe form.

**Cost.** The coinbase follows its block's record and each checkpoint for 388 blocks, where 0.5.0 does not look. A reward that was mined or matured under 0.5.0 stays
unseen, since finding it needs old blocks. The seed recovers it.

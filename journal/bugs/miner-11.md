# A successor read a lead's full blocks at four a second

Rank 2. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** With one of two bitcoinds away for 144 blocks of 520 kB, a takeover stopped forwards for 36 s. So did a reorganisation of one block.

**Cause.** The end of a fetch did not wake the chain thread, which slept for 250 ms. A reorganisation dropped the whole lead.

**Fix.** A fetch wakes the thread, and a lead is cut back to the fork.

**Test.** `a_reorganisation_has_only_its_own_blocks_read_again` in `crates/chain/tests/chain/outages.rs`. Speed is not tested.

**Cost.** None. The time still grows with the blocks that one source has been away for.

# packs 2: after a write-off, a double-spent deposit is listed as confirmed for good

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed** in 2 of 2 runs. A deposit's block was undone, and the segment that said so was written off. 110 blocks later `picket transactions` still listed
the 3 BTC at their old height.

**Cause.** `Archive::blocks` keeps a block until it reads that it was undone. Nothing compared it with the chain.

**Fix.** Once anything is written off, the list keeps only blocks that are on the chain. The node knows the hashes of the last 288, and asks a source for older ones.

**Not taken.** The history alone cannot tell: no later block need be booked at that height, and a coin that the wallet lacks may have been spent in the lost segment.

**Test.** `an_undone_block_is_told_from_those_that_stand_however_old_they_are` covers the comparison, which is new, so it could not be run without the fix.
The tester's script, which covers the whole path, was wrong before and is right now.

**Cost.** After a write-off, listing transactions or sweeps asks a chain source for one hash for each old block of the wallet's, and fails while none answers.
The deposit's line stays in the books, where the `lost-history` line cancels it.

# noted-14: a splice that can never confirm held our coins

Rank 2. Fixed for the coins.

**Found** by a model's reading. It was never shown on the programs.

**Cause.** Coins were leased until a block spent the funding. A peer can spend its own coin of a signed splice elsewhere, and so can a claim of ours.

**Fix.** At each block the sources are asked about the coins of signed splices. Once one has been gone for six blocks, the splice is listed as `spoilt`,
and the wallet has its other coins back. A later version gets them only if the reserve allows.

**Open.** The channel keeps the candidate, so its HTLCs stay limited and a close by agreement waits. The limit must stay: a coin
that the sources lack may belong to an unsent parent of a splice that 0.9.0 signed.

**Test.** `a_splice_gives_its_coins_back_once_one_of_them_has_long_been_spent_elsewhere` in `crates/chain`.

**Cost.** One call to each source a block, for each pending splice. Nothing is stored, so a takeover starts the six blocks again.

# chain 10: the node's own split locks the wallet while fees are over 20 sat/vB

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as a wallet with nothing to spend for 40 blocks, behind a split at 2 sat/vB.

**Cause.** The rule that starts no split above 20 sat/vB also stopped raising one that was out.

**Fix.** A split that is out follows the estimate, up to a tenth of its coin.

**Test.** `a_split_that_is_out_is_raised_however_high_fees_go`, seen to fail on 0.5.0. The script is right.

**Cost.** A split that a spike overtakes pays the spike's rate. An anchor's child that has reached its limit still holds its coin
until it confirms.

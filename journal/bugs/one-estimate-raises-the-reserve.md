# One source's absurd estimate raised the wallet's reserve

Rank 3. Fixed.

**Found** by a tester, a model.

**Showed.** The only source with estimates gave 10,000 sat/vB. The reserve went from 156,100 to 15,610,000 sat, which can hold up forwards and
withdrawals, with a line in the log and a clean `picket status`.

**Cause.** The logged rates were not limited as [the fees](lone-estimate-burns-a-claim.md) are, because the reserve must follow a true spike that only one source has seen.
So the node had no second opinion.

**Fix.** Blocks give one: a coinbase less the subsidy is what its block paid. A lone estimate counts up to 200 sat/vB, or four times the mean rate of the
dearest of the last 6 blocks. That reserve is now 312,200 sat, as claims do pay 200 on one source's word. `picket status` raises an alert.
A successor has seen no block, so the logged rate stands for the first 6.

**Cost.** With one source, a spike past 200 sat/vB that no block shows yet is followed a block later. The reserve is sized for 400 meanwhile.
The factor of four is a guess, and was not checked against mainnet's blocks. A miner that pays itself fees can only lift the limit.

**Rejected.** A flat limit of 200 would leave a node with one source short in a true spike. An alert alone would leave forwards held up until somebody came.

**Test.** `a_lone_estimate_raises_the_reserve_only_as_far_as_blocks_bear_it_out` in `crates/chain`, seen to fail.

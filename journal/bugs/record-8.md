# record 8: a withdrawal at a takeover takes the reserve

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as 65,000,000 sat paid out of a wallet of 100,000,000 whose reserve was 93,660,000.

**Cause.** The service uses the shards' previous answers about their HTLCs, and a successor had none.

**Fix.** It asks when it is created. It already waited for one turn of every shard before it runs, so the answers are there by
then.

**Test.** `a_successor_whose_shards_are_busy_keeps_the_reserve`, seen to fail without the fix. The script is right.

**Cost.** Each shard sums its HTLCs in its first turn. At any time the figure can be a second old.

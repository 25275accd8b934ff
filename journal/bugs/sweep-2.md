# sweep 2: the node's own split spends a leased coin, and no funding goes out

Rank 2. Fixed.

**Found** by a tester, a model, on the real programs. Every call of an opening by `FundPsbt` succeeded, and nothing was ever broadcast.

**Cause.** The bidder knew no leases, and the answer came once the peers had signed, whatever became of the draft.

**Fix.** Splits and the children of payments leave leased coins alone, and claims take them last. The answer waits until the funding is logged, and is an
error if the wallet can no longer pay for it.

**Left.** The balance still counts a leased coin as free: `the_balance_does_not_count_a_leased_coin_as_free` is expected to fail.

**Test.** `a_split_leaves_a_leased_coin_alone`, `a_claim_takes_a_leased_coin_and_the_funding_is_then_known_to_be_held_back`.

**Cost.** None.

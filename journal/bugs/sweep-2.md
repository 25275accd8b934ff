# sweep 2: the node's own split spends a leased coin, and no funding goes out

Rank 2. Fixed.

**Found** by a tester, a model, on the real programs. Every call of an opening by `FundPsbt` succeeded, and nothing was ever broadcast.

**Cause.** The bidder knew no leases, and the answer came once the peers had signed, whatever became of the draft.

**Fix.** Splits and the children of payments leave leased coins alone, and claims take them last. The answer waits until the funding is logged, and is an
error if the wallet can no longer pay for it.

**The balance** counted a leased coin as free until 0.9.0. As in LND, it is now in `locked_balance` alone, and `ListUnspent` leaves it out. The stored balance still has it among the confirmed coins,
since leases are only in memory and end at a takeover.

**Test.** `a_split_leaves_a_leased_coin_alone`, `a_claim_takes_a_leased_coin_and_the_funding_is_then_known_to_be_held_back`, `the_balance_does_not_count_a_leased_coin_as_free`.

**Cost.** None.

# coins 4: an urgent claim cannot take a coin that two commitments' children share

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed** as an HTLC of 3,000,000 sat that was not timed out 30 blocks after its expiry, with 0.4 BTC in the wallet. The fix of
[chain 19](chain-19.md) caused it; 0.5.0 does not have it.

**Cause.** A coin left the list of those that a more urgent claim may take as soon as it had a second spender.

**Fix.** One function files each coin by all its spenders (`Purse::file`). A shared coin ranks with the most urgent of them, and a
claim that takes it replaces them all and outbids the dearest.

**Test.** `an_urgent_claim_takes_the_coin_that_two_commitments_children_share`, seen to fail without the fix. The script is right,
and so is that of chain 19.

**Cost.** None. A child whose parent has left every mempool stays logged until its sibling is raised, its coin is taken or a
commitment confirms.

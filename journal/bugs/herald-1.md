# A splice behind a large, cheap parent lost a forward

Rank 1. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** The peer's coin descended from 90 kvB at 1 sat/vB. Our child paid only for the splice, so no close confirmed, and 1,000,000 sat were lost.

**Cause.** Nothing checked that the peer's coins were confirmed.

**Fix.** The node sets `require_confirmed_inputs`, and signs nothing until most sources show each coin in a block and unspent.

**Test.** `a_peers_coin_must_be_confirmed_and_neither_a_funding_nor_a_coin_of_ours`.

**Cost.** One call to the sources in each splice to which the peer adds coins, and a pause of 30 s before a refusal. A peer cannot splice in unconfirmed change. Core Lightning 26.12.1 ignores `require_confirmed_inputs`, and fails the channel over that late an abort.

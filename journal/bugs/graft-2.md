# Two splices shared one output, and a token took 40,000,000 sat under a limit of 100,000

Rank 1. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** A stolen token ordered equal splices out of two channels. Its node joined them in one transaction, where one output stood for both.

**Cause.** Equal outputs were refused when an order was planned, from a list with gaps. Nothing looked at the peer's inputs.

**Fix.** The chain service refuses a funding of ours among the peer's inputs, before the channel signs anything. Of two joined splices, each has the other's funding, so there is no race.
The shard already refuses the same peer's other channel when it is added, which an honest peer gets over.

**Test.** `a_peers_coin_must_be_confirmed_and_neither_a_funding_nor_a_coin_of_ours`.

**Cost.** A peer can no longer splice two of its channels with us in one transaction.

# joiner-2: a payee pinned the change that the cover counted on

Rank 1. Fixed for withdrawals up to Bitcoin Core 30. Open otherwise. 0.9.0 has it too.

**Found** by a tester, a model. A wallet of one coin paid two addresses by `SendMany`. Their owner hung 25 small transactions on them, for
3,000 sat. bitcoind refused our child, and a forward of 5,000,000 sat was lost at 100 sat/vB.

**Cause.** [The cover](../one-cover.md) took it that a payment can always get a child. Up to Core 30 one output can fill the limit on
descendants, and a second can take the one exception to it.

**Fix.** The change of a withdrawal with several payees does not count, unless it has its child already.

**Test.** `the_change_of_a_withdrawal_that_its_payees_could_pin_is_no_cover` in `crates/chain`.

**Cost.** Such a withdrawal is refused unless the reserve stays in other coins.

**Open.** From Core 31 one payee can fill the cluster. The peers of a batch of fundings can do the same with
their commitments, and a child that is dropped from a mempool loses its place. A child that goes out with every payment whose change the
reserve needs, as one does with a commitment, would close the first two. That was not tried.

`a_commitment_is_raised_although_a_payee_has_filled_the_cluster_of_our_only_change` shows the first, and is expected to fail. The others are known only from reading.

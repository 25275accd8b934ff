# curator 1: a cheat that pays the recovery's address keeps an HTLC

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** A peer on a revoked commitment added 330 sat for the address of `--to` to its HTLC transaction. The recovery then kept offering a penalty with an input that
it had already spent, never ended, and lost another HTLC of 1,000,000 sat.

**Cause.** Any transaction with an output to that address was taken for ours, so its other outputs were not watched. The address is public after the first sweep.

**Fix.** Only a transaction whose sole output goes there is ours. An HTLC transaction cannot be one.

**Test.** `an_htlc_transaction_that_also_pays_our_address_is_not_taken_for_ours`, seen to fail.

**Cost.** None.

# claims 1: preimages that come one by one burn fees

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** 120 HTLCs of 150,000 sat were claimed for 1,753,134 sat in place of 24,564, at an estimate of 2 sat/vB. On our own commitment the wallet paid 2,671,049. Anyone who pays themselves
through the node could cause it.

**Cause.** A batch stood only if it had exactly the claim's inputs. Each preimage replaced it, and a replacement adds 1 sat/vB to all of it.

A second way was found in the fix's property test. With one coin, two batches that grew in turn took it from each other: 40 HTLCs paid 23 sat/vB.

**Fix.** A batch keeps its outputs and its coin until the next block. [Standing batches](../standing-batches.md) has the rule and its exception.

**Tests.** `claims_confirm_in_time_and_pay_no_more_than_the_market_asks` and `two_batches_that_grow_in_turn_do_not_outbid_each_other_for_one_coin`, each seen to fail without its part of the fix.

**Cost.** A claim may start a block later, unless its deadline is within 4.

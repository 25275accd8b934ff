# A funding's child holds the last coin, or leaves the reserve short

Rank 1. Fixed, and never released. Both came with the fix of [sweep 11](sweep-11.md).

**Found** as two leads by a model, and reproduced on the simulated chain.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| A funding with little change was raised with the wallet's last coin. Fees then spiked, and an HTLC of 1,500,000 sat missed its deadline for want of a coin | The payment was hurried for what its change was worth | The coins that its child holds count too | `the_last_coin_is_hurried_back_from_a_fundings_child_when_a_close_needs_it` |
| A child that paid no more than the wallet could spare left the reserve short | What it left of its coin was too small to count in full | Its share is less that discount, 6,800 sat | `a_funding_that_is_raised_leaves_the_reserve_although_its_coin_then_counts_for_less` |

Leaving the last coin alone was rejected, since a wallet with two coins could then never raise such a funding. The second lead was a shortfall of 6,466 sat, seen once.
Its record is gone, so that this was its cause is a guess.

**Cost.** The close waits one block for the coin. A child that pays from its own change can still take the wallet under the reserve, since that change pays for no
claim until it confirms.

# coins 7: a payment with little change cannot be bumped

Rank 3. Fixed.

**Found** as a lead by a model, and reproduced on the simulated chain.

**Showed.** A withdrawal that left under 1,000 sat of change could not be raised, with 1,000,000 sat free. No money is lost: it waits.

**Cause.** `wallet bump` refused any fee over half of the change.

**Fix.** The child may add free coins above the reserve. The guard against a mistaken rate is now half of what the transaction moves.
Choosing more coins for the payment itself was rejected, as it would lock up coins that claims may need.

**Test.** `a_payment_with_little_change_is_bumped_with_another_coin`, seen to fail without the fix.

**Cost.** None. The node's own bump after 12 blocks still pays half of the change at most.

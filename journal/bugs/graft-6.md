# graft-6: a payout by a splice was in no list

Rank 1. Fixed.

**Found** by a tester, a model. After "cannot tell", the manual says that an order which neither list has will not happen. A splice out
to an address left `picket channels --splices` when it took force, and was never in `picket transactions`.

**Cause.** The scan kept only transactions that touch the wallet. By reading, a signed splice also left the first list as soon as its channel closed,
although it could still confirm.

**Fix.** `picket transactions` lists each splice in which we have a part, from our signature on, with our fee. A payout shows as a withdrawal.

**Test.** `a_payout_is_among_the_transactions_from_its_signature_on_even_if_its_channel_closes` in `crates/chain`.

**Cost.** The amounts in that list no longer add up to the wallet's balance, as a payout never passed through it. Payouts that were mined under
0.9.0 are only in `picket export`.

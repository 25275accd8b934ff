# chain-8: after a reorganisation of over 25 blocks the wallet loses change

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** 9,232,112 sat of change were booked as a withdrawal.

**Cause.** The index of change addresses falls back with the chain, and the wallet watched only 25 past it.

**Fix.** The index moves by one a block at most, so the wallet watches 288 + 25. Nothing new is logged.

**Test.** `change_is_found_in_whatever_order_it_confirms_again` was seen to fail with the fix taken out. The tester's
script is now right.

**Cost.** Loading the wallet derives 576 more addresses. Coins that 0.5.0 missed are not rescanned; `picket recover
wallet` reaches them.

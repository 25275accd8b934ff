# ops-15: in a fee spike `recover close-all` burns small balances, and says "Done"

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** 4,500 of 110,000 sat arrived.

**Cause.** Any fee that left more than dust was paid, and a balance was called worthless at today's rate.

**Fix.** A sweep pays half at most. The command waits for the rest and says so. It gives up only what the lowest rate
could not sweep, and prints that.

**Test.** `a_small_balance_waits_for_a_fee_spike_to_pass` was seen to fail with the fix taken out. The tester's script
is now right.

**Cost.** It runs until fees have fallen far enough for its smallest balance.

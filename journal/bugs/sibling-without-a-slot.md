# A burst fails if the named channel is empty and its sibling is busy

Rank 2. Fixed before any release had it.

**Found** by an independent tester, a model, with LND at both ends. LND names the dearest channel, which fee tools make the empty one.

**Showed.** Of 30 prompt payments, three failed at once. Named directly, the sibling would have had them wait for a slot. In a jam, `picket status`
and `picket failures` blamed the balance and advised a rebalance, while the sibling held 4,000,000 sat.

**Cause.** A forward moved only to a sibling that had room of every kind at that moment, and a lack of balance is never waited for.

**Fix.** With no such sibling, it moves to one that has the balance, and waits or fails by that channel's rules.

**Test.** `a_burst_waits_for_the_sibling_that_has_the_balance_and_a_jam_there_is_named`, seen to fail.

**Cost.** A probe that no sibling can afford looks at up to 32 of them twice.

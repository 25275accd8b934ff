# bursar-5: a withdrawal that is too small to relay freezes its coin

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** `wallet send --all --coin` to an anchor's address made a transaction of 64 bytes. The command succeeded, no bitcoind took it, and the coin stayed reserved.

**Cause.** Only the largest size was checked.

**Fix.** One check has both limits. It refuses a new transaction, and has a logged one cancelled.

**Test.** `a_withdrawal_that_is_too_small_to_relay_is_refused_and_leaves_its_coin_free`.

**Cost.** None.

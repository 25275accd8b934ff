# closer 2: a spend in an orphaned block ended a channel's deadlines

Rank 1. Fixed.

**Found** by a tester, a model, that was trying the fix of [sequel-1](sequel-1.md). 0.9.0 has it too.

**Showed.** One block had a valid spend of the funding that does not relay, such as the peer's commitment with a high-S signature. A reorganisation undid it. The node sent it again at each block,
never sent its own commitment, and the payee took 5,000,000 sat. It takes a miner and one stale block.

**Cause.** The chain service never reported a channel as unspent while it had an undone close to send. The router's fuzzer makes that report up, and so could not see this.

**Fix.** It reports that at an HTLC's deadline, unless the undone close shows our state to be old.

**Test.** `a_close_that_a_reorganisation_undoes_gives_way_at_a_deadline_unless_it_shows_our_state_old`.

**Left.** With no HTLC, such a channel waits until its peer closes it again.

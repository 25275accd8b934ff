# miner 3: the node signed a simple close that it could not raise

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0.

**Showed.** On a channel with a close address, a peer that kept back its last revocation had a cheap close signed, pinned it with two descendants, and took 1,000,000 sat.

**Cause.** `can_hurry` was asked at seven places, and not before that signature.

**Fix.** `sign_closing`, which makes every such signature, asks it, and the other calls are gone. See [the design](../deadlines-of-closed-channels.md).

**Test.** `no_close_is_signed_ahead_of_a_revocation_unless_a_child_of_ours_could_hurry_it`.

**Cost.** None.

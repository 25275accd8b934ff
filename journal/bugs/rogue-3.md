# An HTLC on each side of `splice_locked` crashed the active

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** A large unsigned HTLC, the lock of a splice out and a second HTLC made a subtraction overflow, often in the successors too.

**Cause.** The unsigned HTLCs were taken from a capacity that had shrunk since they were checked.

**Fix.** The subtraction saturates, so the second HTLC fails the channel. The signature already checked the first on every funding.

**Test.** `unsigned_htlcs_on_both_sides_of_a_lock_are_held_to_the_new_capacity`.

**Cost.** None.

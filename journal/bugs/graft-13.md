# One forward during a splice out stopped a Core Lightning channel

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** The peer refused our HTLC on each connection, until the channel was forced.

**Cause.** We kept a hundredth of the candidate's capacity. Until the lock, that peer holds us to the reserve in force on every funding.

**Fix.** An offer keeps the greater of the two. A first try did so for fee rates too, which kept them from rising, and which that peer does not ask.

**Test.** `until_a_splice_out_is_locked_we_keep_the_old_reserve_on_it`.

**Cost.** Up to a hundredth of what was taken out cannot be sent until the lock.

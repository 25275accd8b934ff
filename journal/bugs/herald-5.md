# Our signatures for the old short id made ldk-node close by force

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** A young channel was spliced, and our first `announcement_signatures` followed our `splice_locked`.

**Cause.** They were sent for the funding in force, which the peer had already left.

**Fix.** None are sent between our lock and the peer's.

**Test.** `no_signatures_for_the_old_short_id_follow_our_lock`.

**Cost.** None.

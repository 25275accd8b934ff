# A takeover failed a forward that named a splice's new short id

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** Between the splice's depth and the peer's lock, a successor answered `unknown_next_peer`.

**Cause.** Only the active that had heard from the chain knew that id.

**Fix.** The directory takes it from the channel, so a standby has it too. The id of a funding that a reorganisation has moved is still only in memory.

**Test.** `the_new_short_id_works_at_once_after_a_takeover`.

**Cost.** None.

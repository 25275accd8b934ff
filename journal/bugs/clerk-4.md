# clerk 4: a lost quorum is recorded as a handover of 3 ms

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Both standbys lost power for 20 s. The history and the metrics showed only that handover.

**Cause.** An active with a shut gate noted no outage, since a takeover counts from the last renewal. But it renewed once more, found the store's doubt, and handed over.

**Fix.** It always notes the outage, on its disk and for the other hosts. A successor logs it unless the takeover counts from before it. The metrics of a takeover count from the start of an outage that ran into it.

**Test.** `a_lost_quorum_is_told_unless_the_next_takeover_counts_from_before_it`. Only the script covers the whole way.

**Cost.** The length can be 0.6 s short. The handover still has no cause of its own, and the manual says when one follows.

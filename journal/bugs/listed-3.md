# listed-3: a replacement leaves a store of three no margin

Rank 3. Open, and no fix was tried.

**Found** by a model that read the manual and the journal.

**Cause.** The seat is vacant before the new machine has it, and a quorum must do without it. A change is a committed entry, so it also needs a quorum.

**Why it stays.** A newcomer that caught up first would be a further member, which [the design](../changes-of-members.md) has no seat for.

**Test.** `a_store_of_three_outlasts_a_failure_while_a_sound_host_is_replaced` is expected to fail.

# A change of members counted on a stalled disk

Rank 2. Fixed.

**Found** by a model that tested 0.7.0.

**Showed.** With host-2's syncs hung, `picket members replace host-3` was taken, and nothing committed from then on. `picket members` exited 0, and listed the old machines.

**Cause.** The leader counted on every member that was whole, sure and heard. A step counts once it is appended, and the command showed only committed ones.

**Fix.** A change begins only if the members that it needs sync within a second, have what had committed two seconds ago, and could commit among themselves by [their pace](quorum-5.md). Later steps keep the old test, so that a change which has begun is not held up. `picket members` fails while a step has yet to commit.

**Tests.** `a_change_that_would_rest_on_a_stalled_disk_is_refused` and `the_only_member_that_both_others_hear_is_not_replaced`.

**Cost.** A cluster whose needed disks take over a second to sync cannot change its members. A disk that stalls in the last second before a change is not noticed.

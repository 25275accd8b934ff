# disks 2: the first fix of quota 1 left a small store to a takeover and to the API

Rank 1. Partly fixed: enough takeovers in one checkpoint can still fill the store.

**Found** by an independent tester, a model.

**Showed.** With a quota of 16 MB, one takeover late in a burst's checkpoint filled the store for good. With four busy API clients and slow syncs
the node then broadcast nothing, and lost 5,000,000 sat.

**Cause.** Only peers were held back, so operators' calls took the checkpoint's room and stood ahead of the claim. The batch in flight was not
counted. And half the quota does not hold twice an image that has passed a quarter.

**Fix.** While the log is pressed for room, changes through the API wait before anything is logged, except `close`, `vouch` and `handover`.
The batch in flight counts. A checkpoint has the store to itself as soon as less is left than twice its image and an eighth of the quota.

**What stays.** Enough takeovers within one checkpoint can still use up the room. The node then waits for a higher quota. No fix was tried for that, and no test shows it. A flood of calls could too, until [mends 2](mends-2.md).

**Test.** `a_change_logs_nothing_until_the_store_has_room_and_reads_go_on` in `crates/api`, and `a_large_image_has_the_store_to_itself_from_the_start`
in `crates/log`. They were not run without the fix. In five runs of the tester's script, with one or two kills, API clients and slow syncs, the store
never filled. Three of those end as "set-up failed" for that reason, so claims in a store that a burst has filled were not seen again.

**Cost.** A change can wait for a checkpoint, and is refused after 10 s.

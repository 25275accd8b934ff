# disks 2: the first fix of quota 1 left a small store to a takeover and to the API

Rank 1. Partly fixed: enough takeovers in one checkpoint can still fill the store.

**Found** by an independent tester, a model.

**Showed.** With a quota of 16 MB, one takeover late in a burst's checkpoint filled the store for good. With four busy API clients and slow syncs
the node then broadcast nothing, and lost 5,000,000 sat.

**Cause.** Only peers were held back, so operators' calls took the checkpoint's room and stood ahead of the claim. The batch in flight was not
counted. And half the quota does not hold twice an image that has passed a quarter.

**Fix.** While the log is pressed for room, changes through the API wait before anything is logged, except `close`, `vouch` and `handover`.
The batch in flight counts. A checkpoint has the store to itself as soon as less is left than twice its image and an eighth of the quota.

**What stays.** Enough takeovers within one checkpoint can still use up the room. The node then waits for a higher quota. A flood of calls could too, until [mends 2](mends-2.md).

Each holder begins the checkpoint anew, and the images of the last one stay until a checkpoint finishes. With a quota of 16 MB, a state of 3 MB, and holders that die at the last image and log
nothing else, the log grows from 6.0 MB to 8.9, 11.9 and 14.8. Then no image fits and no payment is taken. No further checkpoint is begun, so the room for claims stays.
`a_small_store_gets_its_checkpoint_after_three_takeovers_within_it` in `crates/log` is expected to fail. With two it passes.

**Attempts**, both on that test's store, and neither kept.

- *Delete the abandoned batches.* The next load fails with `batch 97 fails verification`: the batches are one hash chain, which 0.5.0 checks too. In a real node they also hold other records between the images.
- *Finish the checkpoint that was begun.* Each successor took over the open mark, and logged only the missing images. Through 11 takeovers the log peaked at 9.0 MB and ended at 3.0, and it loaded, with no change of format.
  But the test told each holder which images were missing. The node cannot tell: a replica is not shown marks, and none of the shards, the history, the wallet and the replay table records what has been logged whole since one.
  The replay table must also follow every channel's image, and the earlier images may be those of 0.5.0. One image wrongly taken as logged is a channel that the trim deletes for good. That is worse than a wait
  which a higher quota ends, so this half was not built.

A safe form of the second was weighed, and not built: skip an image only if the very same bytes were logged since the open mark. That cannot take a missing image for logged.
But a channel that has moved since has other bytes, and the store fills in bursts, when most have. It would pass the test and leave the case.

**Test.** `a_change_logs_nothing_until_the_store_has_room_and_reads_go_on` in `crates/api`, and `a_large_image_has_the_store_to_itself_from_the_start`
in `crates/log`. Each fails with its part of the fix taken out. In five runs of the tester's script, with one or two kills, API clients and slow syncs, the store
never filled. Three of those end as "set-up failed" for that reason, so claims in a store that a burst has filled were not seen again.

**Cost.** A change can wait for a checkpoint, and is refused after 10 s.

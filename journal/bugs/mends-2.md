# mends 2: a flood of `Handover` calls that do nothing fills a small store

Rank 2. Fixed. It is a gap in the fix of [disks 2](disks-2.md).

**Found** by an independent tester, a model.

**Showed.** With a quota of 16 MB, a burst of payments, and 32 such calls of 2 kB in flight, the store filled for good and 600 accepted payments
were stuck. A claim and a penalty still committed, with 60 kB to spare.

**Cause.** `Handover` does not wait for room, any number run at once, and each logs its body as an action.

**Fix.** Leaving out only calls that name an old epoch would not do, since `close` and `vouch` can be flooded too. While the store has no room, those three may log
64 kB between them. Later ones are carried out, and noted in the host's own log.

**Test.** `a_flood_of_urgent_calls_is_answered_and_takes_little_of_a_store_with_no_room`, in `crates/api`. It fails without the fix. The tester's script is gone.

**Cost.** `picket actions` lacks those later calls.

# mends 2: a flood of `Handover` calls that do nothing fills a small store

Rank 2. Open. It is a gap in the fix of [disks 2](disks-2.md).

**Found** by an independent tester, a model.

**Showed.** With a quota of 16 MB, a burst of payments, and 32 such calls of 2 kB in flight, the store filled for good and 600 accepted payments
were stuck. A claim and a penalty still committed, with 60 kB to spare.

**Cause.** `Handover` does not wait for room, any number run at once, and each logs its body as an action.

**No fix has been tried.** While the log is pressed for room, a call that names an old epoch could go unlogged.

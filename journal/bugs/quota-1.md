# quota 1: a burst fills a small store for good, and then claims do not commit

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** With `store.quota_mb = 32`, 12,000 payments in 4 s left the store full in the middle of a checkpoint.
Accepted payments never settled, 5,000,000 sat were lost, and a cheat went unpunished.

**Cause.** Room was judged by the previous image, and a burst makes the next several times as large. While the log was
behind, images had one byte in four, so payments took the room that the checkpoint needed. Once the store was full, the
checkpoint went on queueing images, and the first claim took them all into the room that is kept for claims.

**Fix.**
- The state's present size counts. A shard measures it each second, and after each 1/32 of its budget that it logs. Past a quarter of the quota no new payment is
  taken, and a checkpoint that would not fit is not begun.
- While a checkpoint is due or being written in a store that is over half full, the node reads no peer and the images go at full
  pace. The other half holds the image twice, in case a takeover abandons one.
- Input also stops as soon as what waits would not fit, and not only when a batch has been turned down.
- In both cases images are added only to an empty queue, 1/256 of the quota at a time, and none while the store is full.

**A first attempt** measured only each second, and held input back only once a checkpoint had begun. It passed the script,
but 7,000 payments at once filled a store of 16 MB in under a second.

That test failed again later: one round of turns took in 8 MB of onions before anything was measured. Each shard now takes in one turn only
its share of what the state may grow by (`one_turn_takes_no_more_onions_than_its_share_of_the_stores_room`). On two cores it then failed
once more, by work that had been read and waited in line. That line now stands still during the pause too, and the share counts the log's room.

A tester also broke it in two more ways: [disks 2](disks-2.md).

**Not taken.** An exact sum of what is stored, waiting and yet to come needs the size of an image that is still changing. A fixed half needs
no such figure. The history's image is still one record, of up to 33 MB while a host is away.

**Test.** Three tests in `crates/log/src/protocol/queue.rs`, and `bursts_of_held_payments_leave_a_small_store_room_to_settle_them`
in the lab, which fails with 0.5.0. The script is right, also with `--chain`.

**Cost.** In a store over half full, forwarding pauses for as long as each checkpoint takes. The default quota is never
that full at 400 payments a second.

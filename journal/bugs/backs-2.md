# backs 2: a member that is loading takes the snapshot of old disks that 0.5.0 has led since

Rank 1. Fixed. The fix of [votes 2](votes-2.md) caused it.

**Found** by a model, reading the code after [packs 3](packs-3.md). It was shown on the production members in simulated time, not on the real programs.

**Showed.** Old disks were put back after an upgrade, and ran under a leader of 0.5.0 until they had outgrown the newest. One host then got its newest disk back.
While it was loading, it took a snapshot of the other history, and its own was gone.

**Cause.** A leader of 0.5.0 records no reign, so the next record counts its writes as those of the reign before. A member that has loaded also compares the node's takeover
records. `descent_by_last_write` cannot, and took `picket/cluster-reports-doubt` as proof that no such leader had come since. The key stays when a member goes back.

**Fix.** A leader that follows an unrecorded reign puts `picket/term-unrecorded` with its own record. A member that is loading takes a snapshot at once only if that key
is no later than its own last write, and the snapshot's last term has a record. Any other snapshot waits until the disk is read, and is judged in full.

**Rejected.** Asking that the next reign have the next term needs no key, but would bring the pause of votes 2 back after each split vote.

**Test.** `old_disks_that_0_5_0_has_led_since_do_not_overwrite_a_member_that_is_loading` fails without the fix.

**Cost.** One more key, which 0.5.0 ignores. A member that needs a snapshot first reads its disk if a member of 0.5.0 has led since its last write, or a leader has died between its first two entries.

# curator-2: a service started on old data beneath a late volume

Fixed. The fix of [store 5](store-5.md) had left it.

**Found** by an independent tester, a model.

**Cause.** A service waited for its volume only if the folder beneath was empty. Data that had been copied to a new volume, and not deleted, then ran as an old disk.
A model that read the same code found that a volume of `node/history`'s own was not awaited at all, so segments were written beneath it.

**Fix.** A service waits for the volume that held its folder, and for any that held `history`, `raft` or `deposits` in it, whatever lies beneath. A first form waited for every
entry on another device, so that an absent share for `node/archive` would have kept a host down. A member keeps no segment for its host meanwhile.

**Cost.** An operator who moves data off a volume must delete the note that the log names.

**Test.** `a_volume_of_the_historys_own_is_awaited_whatever_lies_beneath_it`, which fails with either half of the fix undone.

# edge-17: the active's backup is stale

Rank 1. Fixed.

**Found** in an earlier review, by a model.

**Showed.** By reading: a channel that opened while both standbys were down was in no copy of `channels.json`.

**Cause.** Only a standby's replica fed the list.

**Fix.** The active shows its shards' channels and peers to the same keeper each second. A failed write is a warning;
see units-1.

**Test.** `after_a_total_loss_the_seed_and_an_old_list_recover_every_balance` now waits for all three hosts' lists. It
was seen to fail.

**Cost.** One pass over each shard's channels and peers a second.

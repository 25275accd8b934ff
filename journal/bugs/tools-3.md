# tools 3: `picket migrate` stops all three hosts if etcd's folder is a mount

Rank 2. Open.

**Found** by an independent tester, a model.

**Showed.** The checks passed. Past the point of no return each host failed to remove `store/etcd`, for ever, and nothing started until it was unmounted.

**Cause.** `finish` needs that folder gone, `is_old` takes its existence for an old store, and the rehearsal does not look.

**No fix has been tried.** The rehearsal could refuse a mount point.

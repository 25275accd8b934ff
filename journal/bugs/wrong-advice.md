# Two refusals named the wrong cause

Rank 4. Fixed.

**Found** by testers, who were models.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| With short disks, `pay`, `invoice`, `open` and `failures` advised raising `store.quota_mb` | A shard hears only that the store is short of room | They point to `picket status`, which tells the quota from the disks | `a_store_that_is_short_of_room_may_lack_disk_and_not_quota` |
| An opening that its macaroon's timeout ended blamed PINGs | A call's consent said only whether it held | It says why not | `an_opening_that_ends_with_its_macaroon_says_so` |

**Cost.** None.

# disks 3: the health gate stays green while a running host copies its history again

Rank 3. Open.

**Found** by an independent tester, a model.

**Showed.** `node/history` was removed under a standby. `/health/standby` was 200 in 15 of 20 looks, with up to 41 segments missing.

**Cause.** `check_one` in `crates/history/src/keeping.rs` finds one segment missing at a time, and fetches it before it looks at the next.

**No fix has been tried.** It could look at all the files before it fetches any.

**Test.** The one that says `known bug disks 3` is expected to fail.

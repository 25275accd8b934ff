# clerk-7: the backup stream sends nothing after a splice

Rank 3. Open, with no test.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** 15 s after the lock an export had the splice, and the newest backup from `SubscribeChannelBackups` did not.

**Cause.** `crates/api/src/lnd/subscriptions/backups.rs` watches only first fundings. The install guide now asks for a copy after each splice.

**Suggested,** and not tried. Watch each channel's newest signed funding too.

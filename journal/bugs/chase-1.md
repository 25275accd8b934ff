# chase-1: one offline peer undoes an interceptor's settlement

Rank 1. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** After all hosts crashed, a forward to a made-up short id was never put to the tool again, and was failed near its expiry.

**Cause.** Any channel in doubt may be the exit of an unknown short id. That hold kept the forward from the tool too, although it need only keep it from being failed or offered.

**Fix.** Once the incoming channel is out of doubt, such a forward is admitted and the tool is asked. A settlement is collected at once. `FAIL`, `RESUME` and the timeout still wait for the doubt to end.

**Test.** `an_absent_peers_channel_in_doubt_holds_no_settlement_back`, `it_holds_back_every_other_ruling_and_the_lack_of_one`, and the seeded test of [route-1](route-1.md), which restarts in doubt. All failed before the fix.

The router's `lost_rulings.rs` puts the store back to each record after a ruling, has either side close either channel, and mines past every expiry.

**Cost.** None.

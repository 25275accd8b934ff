# plugs 1: our `update_fee` beside pending dust makes LDK force-close

Rank 2. Open.

**Found** by an independent tester, a model, on 4dbe479.

**Showed,** with no fault, in 2 of 2 runs and on 0.5.0. The node funds 16,000,000 sat to a stock ldk-node and pushes 5,000,000.
Sixty payments of 530 sat from LDK are held by an LND behind a channel of 60,000,000 sat, while 24 clients keep paying 530 sat the
other way. The estimate rises from 2 to 2.4 or 3 sat/vB. LDK says that the rate "may over-expose us to dust-in-flight", and
broadcasts. The held dust, about 31,800 sat, is then paid downstream and cannot be collected, which is within the documented
bound. Nothing closes without the rise, without dust towards LDK, or with Core Lightning in LDK's place. By reading, anybody who
can route through both can arrange it.

**Cause.** LDK only fails back dust over its limit, but closes if an `update_fee` finds the total over it (lightning 0.2.9,
`channel.rs`, lines 4983 to 4996). Its limit was about 30,000 sat. Ours is 0.25% of the capacity, and so higher from about
12,000,000 sat. `next_feerate` in `crates/channel/src/channel/feerate.rs` asks only `bears`, which has LND's 500,000 sat.

**Suggested fix,** untried. Send no `update_fee` while the channel's dust, with this signature's offers, is over about 25,000 sat,
or hold the dust offers for that round. Held dust must not pin the rate under the mempool's minimum.

**Test.** `no_fee_rate_is_sent_beside_more_dust_than_ldk_bears`, in `crates/router`, is expected to fail. It shows an `update_fee`
beside 33,000 sat of dust, with the limit on dust raised in place of a large channel, and no real LDK.

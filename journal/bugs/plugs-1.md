# plugs 1: our `update_fee` beside pending dust makes LDK force-close

Rank 2. Partly fixed: [locks 1](locks-1.md) and [locks 2](locks-2.md) have what stays for ldk-node.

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

**Fix.** No `update_fee` is sent beside more than 25,000 sat of dust, counting both ways and this signature's offers. ldk-node's limit is
never under 27,500. Held dust could pin the rate, so a pressing rise is not held for long: one from under the mempool's minimum, or to twice
the rate. Offers of dust then pause, and the update leaves after 3 to 4 s. By then LDK has failed back what was over its limit.

Holding the offers for one round, as the tester suggested, would not do: LDK fails the excess back only after it is locked in.

**Test.** `a_small_rise_of_the_fee_rate_waits_beside_more_dust_than_ldk_bears` and
`a_pressing_rise_pauses_dust_for_ldk_to_fail_its_excess_and_then_goes_out`, in `crates/router`, seen to fail. They replace a test which asked that
even a doubled rate be held for as long as the dust.

**Cost.** Beside that much dust, with any peer, a rate falls or rises by less than double only once the dust has ended. During the pause a dust
forward waits as for a slot, so it fails if the channel has taken no HTLC for 10 s.

**Limit,** by reading. LDK's limit is 10 sat for each sat/kw of its highest estimate, to which ldk-node adds 2,500 sat/kw. Another program on LDK
can have a lower limit, and one whose limit has fallen under the dust that it holds closes on any update.
The test that says `known bug plugs 1` is expected to fail.

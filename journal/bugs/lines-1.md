# lines 1: `pay` finds no route over a sound channel that its scores have written off

Rank 2. Fixed. 0.5.0 has it too.

**Found** by an independent tester, a model, on 6cbdf33.

**Showed** with no fault. The node paid 250,000 sat four times over another node's channel of 1,000,000 sat, and each was paid back. For five minutes even 1,000 sat
then got "no route", with no attempt. One failure, while the payee restarted, did the same.

**Cause.** LDK's scorer lowers a channel's upper bound by what has settled, or to what has failed, and gives a chance of 0 above it. The search dropped such a channel.

**Fix.** The chance has a floor, so low that the channel is the last resort. The minute after a failure is as it was.

**Test.** `a_channel_that_its_scores_rule_out_is_still_the_last_resort`, in `crates/graph`, was seen to fail.

**Cost.** A payment that must be split can first make an attempt that is known to be unlikely.

# A channel whose splice a restored store lacks vanished without a word

Rank 1. Fixed before any release.

**Found** by an independent tester, a model, with Core Lightning.

**Showed.** All three disks went back to before a splice in, which had been locked since. The channel, with 3,500,000 sat of ours, left `picket channels`, and `picket status` was clean.
The peer's later close was never swept. `picket balance` failed for good, by the value of the coin that the splice had spent.

**Cause.** The splice passed for a close by agreement. That it might be none only kept the channel in `channels.json`, and made one line in the log. The books took a close for something that spends no coin of ours.

**Fix.** It is booked and listed as an unknown close, with the coins that it spent. The part that watches [channels which the store lacks](relic-3.md) takes it over from that block on:
it follows further splices, raises its alert, and sweeps the close.

**Left.** No HTLC is claimed there, and no cheat punished. A splice out to a script hash with a new key of the peer's looks just like a close, so it raises no alert, though its close is swept.
The channel is [listed as closed](closed-list-names-an-undone-splice.md) once that sweep is deep, but each new active reads the blocks since the splice again, in the background.

**Test.** `a_splice_that_an_old_state_lacks_fails_no_htlc_and_is_never_forgotten`, whose books were seen to fail.

# edge 26: a takeover in mid-batch leaves dead channels listed as `opening` for 2,016 blocks

Rank 3. Open.

**Found** by reading, by a model. The test below shows it.

**Cause.** The batches that were dropped are known only in memory (`crates/chain/src/fundings.rs`). A successor frees the coins, and waits for the
channels like any other. Nothing is spent.

**Failed attempt.** `forget_strays` also voided each funding that was not due. That dropped the dead channel. But it also dropped a channel whose funding had
confirmed, when the disks were put back to mid-batch after the other peers had signed. The log is the same in both cases, and the second loses the channel's money.

**Left to try.** Void only after a takeover that raised no doubt. The chain service is not told of doubt, and a peer that agrees lifts it without saying whether the
funding went out. So that needs a mark that lasts through further takeovers, in a form that 0.5.0 can read.

**Test.** `a_channel_of_a_batch_that_a_takeover_cut_is_dropped`, in `crates/chain`, is expected to fail.
`a_channel_of_a_batch_that_only_a_lost_state_finished_is_kept` failed with the attempt.

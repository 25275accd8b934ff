# peers 13 = ops 13: `close --force` says `closing`, and does nothing

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A channel that never became ready was in doubt, but listed as `opening`. The command succeeded, and the
coins stayed locked.

**Cause.** Only the API tested for doubt, by the stage that it shows. The shard dropped the close with a line at debug
level. It did the same with a peer's message that called for a forced close.

**Fix.** The shard makes the test, and the command reports its refusal. A channel whose funding has confirmed is shown
as `in-doubt`, ready or not. A close that a peer's message calls for is logged as an error, remembered, and made when
the operator vouches.

**Test.** `the_operators_close_of_an_unready_channel_in_doubt_is_refused_aloud` and
`a_close_that_doubt_holds_back_is_made_once_the_operator_vouches`, in `crates/router`.

**Cost.** None.

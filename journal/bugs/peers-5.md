# peers 5: after a takeover during `open`, an LDK peer hangs up every two minutes

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** LDK's `funding_signed` was lost, so only LDK had the channel. It hung up over its unanswered
`channel_reestablish`, with its working channel, and would have for two weeks.

**Cause.** The node answers an unknown channel with `warning`. An `error` would close a real channel that an old store
lacks.

**Fix.** If a channel peer says that an unknown channel has had no update, the node says the same. That closes nothing
and needs no memory, so it also holds after later takeovers. If the peer shows that the funding has confirmed, the node
hangs up once and goes back to warnings, so that the peer does not use the channel.

The tester's `error` for such a message is unsafe. Sending it only for fundings that the wallet dropped would be safe,
but only the one successor knows them.

**Test.** `an_opening_that_was_cut_is_reestablished_unless_it_turns_out_to_be_funded`, in `crates/router`. It failed
without the fix, and replaces a test that asked for the `error`.

**Cost.** None. The peer keeps its unfunded channel for 2,016 blocks, as before.

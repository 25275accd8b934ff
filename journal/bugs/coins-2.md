# coins-2: `recover close-all` makes Core Lightning forget a channel that we funded

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** 2,998,556 of 12,000,000 sat were recovered from four channels that were lost before `channel_ready`. Neither
side had a commitment for the other three.

**Cause.** Core Lightning forgets such a channel on `error`, and closes it on the bad `channel_reestablish`. A new
connection went on with the next request, so an error could follow a reestablish that a hang-up had dropped.

**Fix.** The error for a channel that we funded goes only on a connection that has carried every reestablish, and has
then stayed up for 10 s. Each connection begins with the next reestablish, so each gets to be first.

**Test.** `an_error_for_a_channel_that_we_funded_waits_for_a_connection_that_outlives_the_rest` was seen to fail with
the fix taken out. The tester's script is now right, once each: with four channels, with `--confirm-first`, with
`--drop`, and with LDK.

**Cost.** A peer that acts only on `error` closes 10 s later. One that hangs up at each reestablish and does not close
would never get the error; none that was run does that.

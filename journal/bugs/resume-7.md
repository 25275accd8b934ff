# resume 7: `wallet` counts a channel that was never funded as `closing_sat`

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** A takeover lost our `funding_signed`, so the peer dropped the channel. Its push of 400,000 sat was listed as in limbo.

**Cause.** `PendingChannels` took any closed channel for a real one.

**Fix.** A channel that its peer funds is listed as opening until its funding or its close has confirmed. It stays closed and
watched.

**Test.** `a_closed_channel_that_its_peer_has_not_funded_holds_nothing_in_limbo` fails without the fix.

**Cost.** Such a channel is also listed as opening after `close --force`.

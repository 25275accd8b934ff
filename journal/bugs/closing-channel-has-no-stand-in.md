# LND finds no route just after one of several channels has begun to close

Open. No money is at risk, and no takeover is needed.

**Traced** by a tester, which was a model, on `be3138d2`. Two nodes each of LND 0.21.2 and Core Lightning had two channels with Picket, and closed one of
them while they paid each other. LND failed 5 of 379 and 10 of 376 payments, with no fault struck. That matches the 6 of 476 in the trial `chores`.

**Cause.** A payer names the closing channel until gossip tells it otherwise. The node then answers `channel_disabled`, and a moment later
`permanent_channel_failure`, as [the manual](../../docs/operating/forwarding.md#several-channels-with-one-peer) says: a sibling stands in only for lack of room.
LND holds the second against the pair of nodes, so it does not try the channel that is still open, and gives up with `no_route`.
A few more failed with `FAILURE_REASON_ERROR`, which was not traced.

**A fix** would let a sibling stand in for a channel that closes by agreement. It must keep the rule that a forward which an old store
may have sent on the closed channel is never sent again, so it was not made in passing.

# LND finds no route just after one of several channels has begun to close

Rank 2. Fixed, except for a forward that already waits. No money is at risk, and no takeover is needed.

**Traced** by a tester, which was a model, on `be3138d2`. Two nodes each of LND 0.21.2 and Core Lightning had two channels with Picket, and closed one of
them while they paid each other. LND failed 5 of 379 and 10 of 376 payments, with no fault struck. That matches the 6 of 476 in the trial `chores`.

**Cause.** A payer names the closing channel until gossip tells it otherwise. The node then answers `channel_disabled`, and a moment later
`permanent_channel_failure`: a sibling stood in only for lack of room.
LND holds the second against the pair of nodes, so it does not try the channel that is still open, and gives up with `no_route`.
A few more failed with `FAILURE_REASON_ERROR`, which was not traced.

**Fix.** A forward that names such a channel goes to a sibling whose terms it meets. A doubt holds a forward on its incoming side, for every channel with the next peer, so that rule is untouched.

**Test.** `a_sibling_stands_in_for_a_channel_that_closes_by_agreement_whenever_a_takeover_comes`. It has not been run again with LND.

**Left.** A forward that already waits in the channel's line as the close begins still fails.

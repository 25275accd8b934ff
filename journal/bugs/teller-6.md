# teller 6: a close by agreement with LND stalled for good

Rank 2. Fixed, but for the two races at the end.

**Found** by a tester, a model, with LND, on 7 of 8 channels.

**Showed.** The node funded a channel, the peers reconnected between LND's `channel_ready` and ours, and fees rose meanwhile. With no payment since, a close by agreement never finished.

**Cause.** `update_fee` and its signature followed our `channel_ready` at once. After a reconnection LND handles those on different goroutines. It read the signature first, had no point to sign back with, and never tried again. Its close waits for that signature.

**Fix.** After a reconnection, a channel that has had no update changes its fee rate only once it has been ready for four ticks. A second tester showed with LND that a successor which resumed the session did not wait, so that now counts afresh.

**Test.** `after_a_reconnection_no_fee_update_follows_our_channel_ready_at_once`.

**Cost.** Such a channel's fee rate follows the market 4 s later, or four rounds of the review of channels on a large node.

**Left.**

- An HTLC that is offered in that instant.
- If LND restarts before it has read them, `channel_ready` and the signature are sent again together. That has no test.

A payment over the channel heals it, but only before the close has begun.

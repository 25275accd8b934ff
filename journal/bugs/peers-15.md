# peers 15: the node forwards from a channel whose funding it knows to be gone

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** A reorganisation double-spent the funding of a channel in doubt. Its peer then reconnected, agreed on the
state, and sent 800,000 sat through the node, which paid the next peer.

**Cause.** `force_close` does nothing in doubt, and nothing remembered the finding until the next block repeated it.

**Fix.** The directory notes the channel as unfunded. From then on it does not count as open, so no waiting forward
from it is offered and no part on it counts. It is closed in the turn that lifts the doubt. The note is in memory only:
a logged one would make a false alarm permanent, and a successor finds it out again.

**Test.** `a_channel_that_lost_its_funding_in_doubt_closes_when_the_doubt_is_lifted` and
`a_waiting_forward_from_a_stopped_channel_that_lost_its_funding_is_never_offered`, in `crates/router`. Both failed
without the fix. The script is right, also with `--claim`.

**Cost.** None.

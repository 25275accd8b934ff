# listed 11: a zero-conf channel still forwards after its funding was double-spent

Rank 1. Narrowed from 2,016 blocks to 72.

**Found** by a model, in the known issues. A tester, a model, showed it with LND: 144 blocks after the rival, the node forwarded 8,000,000 sat with no alert.

**Cause.** A funding was either confirmed or, after two weeks, lost.

**Fix.** The chain service reports how each funding stands. One that is in no block after 72 is missing: nothing is forwarded from or over its channel,
nothing is received on it, and an alert fires. It goes on at its first confirmation. That holds for our own too, over which no HTLC could be timed out.

**Left.** A peer that means to cheat can pay before it takes the funding back. Only `channels.max_zero_conf_sat` bounds that.

**Tests.** `a_funding_that_is_late_stops_its_channel_until_it_confirms`, `nothing_is_forwarded_from_or_over_a_channel_while_its_funding_is_missing`.

**Cost.** An honest funding that waits over half a day stops its channel until it confirms.

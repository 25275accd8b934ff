# resume 6: an LDK peer that missed our last `closing_signed` hangs up until the close confirms

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** LDK hung up every two minutes, and its working channel went with it.

**Cause.** A channel that was closed by agreement answered no `channel_reestablish`.

**Fix.** It answers once on a connection, and only if asked: with `channel_reestablish`, `shutdown`, and as funder the
agreed signature. As fundee it signs the peer's offer, also at another fee. The tester advised against that, but our
output is the same, and LDK force-closes a negotiation that does not end.

**Test.** `a_peer_that_missed_our_last_closing_signed_gets_it_again` in `crates/router`, which failed without the fix,
and `a_peer_that_missed_our_last_closing_signed_finishes_the_close`, against LDK in `crates/channel`.

**Cost.** Thought to be none, but it made LDK force-close after a rise in fees: [links 4](links-4.md).

# closes 1: an HTLC that crosses a close, and a broken connection, end in a forced close

Rank 2. Fixed.

**Found** by a model, while it ran an earlier tester's random closes against its own fixes: two of 44 closes.

**Showed.** With the node as funder, LDK force-closed over "a closing_signed while there were still pending HTLCs". LND warned
of an "invalid update", and then never answered the signature for an HTLC of ours.

**Cause.** Both are by reading; neither run was traced. After a reconnection LDK repeats its `shutdown` ahead of its lost
HTLC, and the node proposed between the two. LND handles `shutdown` apart from a channel's updates, so ours can overtake the
HTLC that we sent before it.

**Fix.** As funder the node waits 3 s before it proposes, if the peer has signed nothing since it reconnected. Our
`shutdown` waits until the peer has revoked for our last HTLC.

**Test.** `a_close_is_not_proposed_ahead_of_updates_that_the_peer_may_repeat` and
`a_shutdown_waits_until_the_peer_has_taken_our_htlcs`, in `crates/router`. Both failed without the fix.

**Cost.** The close of an idle channel that we funded takes up to 3 s longer.

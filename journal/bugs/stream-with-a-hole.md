# A stream whose peer lacked unlogged output hung before its reset

Fixed. No release had it.

**Found** in `exchanges.toml` at full size, on an overloaded machine. All 3,208 sessions were offered at a zone's loss, and
33 were given up as slow, 6 s after packets passed again.

**Cause.** Until those resets, the successor's kernel sent about 30 challenge ACKs a second. It does that for an ACK from
before its first byte, so those peers lacked output that was not in the log. That ends a session by design, but the trial
waited for an echo of its own timestamp first. A peer takes no timestamp from a segment beyond a hole, so none came. One
that cannot be dialled waited 20 s.

**Fix.** An ACK from before the logged output ends the trial once a round trip has passed since the first probe. Time is
still never evidence for sending.

**Test.** `a_peer_that_lacks_gossip_which_was_not_logged_is_reset`.

**A wrong guess.** The trial's own segments carry the inherited ACK, which the kernel may have passed, and we thought that
the peer ignored their timestamps for that. A capture showed Linux 7.3 echoing them. The tunnel now raises such an ACK all
the same, since nothing obliges a peer to.

**Left.** Why that output was not logged is not known: it may have been over 2 KiB of gossip in one turn, or a session
that was offered again with bytes in flight. Three later losses of a zone at that size ended no connection.

# A stream whose peer lacked unlogged output hung before its reset

The wait is fixed, and the end of the connection is open. No release had it.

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

**Left.** Such sessions still end, and a later loss on a quiet machine [ended 60](../where-the-time-goes.md). Three more runs of
`exchanges.toml`, with the debug log, show the likely cause. Subscribers were still being sent old gossip 20 s after they had
connected, in slices of about 20 KB, far beyond the workers' allowances. Up to 120 slices a second were logged only by their
length until the very fault, and no session was withdrawn. Those three losses ended no connection, so a slice that was lost has not itself been seen.

The mend is to log each piece of gossip once and refer to it, or to slow catching up to what may be logged.

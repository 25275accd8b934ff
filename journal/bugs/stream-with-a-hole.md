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

**Test.** `a_peer_that_lacks_an_update_which_cannot_be_made_again_is_reset`.

**A wrong guess.** The trial's own segments carry the inherited ACK, which the kernel may have passed, and we thought that
the peer ignored their timestamps for that. A capture showed Linux 7.3 echoing them. The tunnel now raises such an ACK all
the same, since nothing obliges a peer to.

**The hole itself.** Such sessions still ended, and a later loss on a quiet machine [ended 60](../where-the-time-goes.md). Three more runs of
`exchanges.toml`, with the debug log, show the likely cause. Subscribers were still being sent old gossip 20 s after they had
connected, in slices of about 20 KB, far beyond the workers' allowances. Up to 120 slices a second were logged only by their
length until the very fault, and no session was withdrawn. Those three losses ended no connection, so a slice that was lost has not itself been seen.

Five sessions in `pauses.toml` showed a second form. With a hole of over 4 KiB, the successor's probe lay inside the peer's window, and got no answer at all.

Now [all output is logged](../stream-output.md). The test is `so_it_does_with_more_gossip_than_the_log_takes_without_a_wait`.

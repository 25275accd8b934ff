# amnesia 3: `picket vouch` broadcast a commitment that the peer had proved revoked

Rank 1. Fixed.

**Found** by a tester, a model, on 0.9.0. 0.8.0 did not do it.

**Showed.** An imported channel's peer proved its state old, and did not close. The operator vouched for it, and the node broadcast the revoked commitment.

**Cause.** A [refuted channel](mover-4.md) is logged as closed on chain, because nothing used to broadcast after that. 0.9.0 began to force such a channel when the chain lacks its close, if it was not in doubt.

**Fix.** `Link::clearance` is `Never` for an imported channel that is closed on chain and has had no HTLC paid or pending, whoever has vouched. `vouch` and `close` refuse, and say why.
This goes by what every release has logged, so it needs no format level, and covers a vouch under an earlier release.

**Rejected.** Logging the proof. Older logs lack it, so the same guard would still be needed.

**Test.** `a_channel_that_came_old_halts_nothing_and_is_its_peers_to_close`.

**Cost.** If one source falsely shows the signed commitment of an imported channel that has carried nothing, only its peer can close that channel. No HTLC is at stake there.

# reign 5: a late packet on an abandoned connection makes the node force-close an honest peer's channel

Rank 2. Fixed.

**Found** by an independent tester, a model, on 4dbe479.

**Showed** in 2 of 2 runs, and on 0.5.0. After a takeover the node dials a peer. For 2 s, drop the packets over 102 bytes from the
peer's listening port, so that act two passes and its `init` and `channel_reestablish` do not. Have the peer hang up and dial in,
and settle some payments. Then its kernel's retransmission arrives. The node takes the dead connection for the newest, drops the
live one, reads the old `channel_reestablish`, logs "the peer has lost updates to this channel" and force-closes.

Random loss of 10 to 45% alone did not show it in 64 takeovers of 150 peers. Two cut-off log lines of a run of random takeovers
(seed 9109) suggest that it happened unprompted, but the lab counted no close there.

**Cause.** `go_live` in `crates/transport/src/endpoint/lifecycle.rs` lets the `init` that arrives last win, and `withdraw_dial` in
`opening.rs` spares a dial that is past act three. `compare` in `crates/channel/src/channel/reestablish.rs` then fails the channel
for a message that was true when it was sent.

**Fix.** A `channel_reestablish` counts signatures and revocations, so only those two messages can outdate one. When either comes on the live
connection, the transport resets every other on which that peer may have had our `init` and has not sent its own. A peer sends nothing about a
channel before it has ours, so a later connection carries nothing older.

Two other rules were turned down. Comparing a late connection with the live one misses the case in which that has ended too. Resetting the others
as soon as one goes live loses both whenever two ends that dial at once choose differently.

**Test.** `a_late_init_revives_no_connection_that_is_older_than_a_channels_state`, which failed first, with real sockets and for both directions. It
replaces the router's test that was expected to fail: that gave the old message to a router as a new connection's, where it is a true sign of lost
data. `a_late_init_still_wins_while_nothing_has_been_signed` keeps the other half. The tester's script is right.

**Cost.** A peer that opens a new connection while a signature is still on its way on the old one must dial again.

**Left.** While nothing has been signed, a dead connection can still replace a live one, which costs a reconnection.

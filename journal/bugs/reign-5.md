# reign 5: a late packet on an abandoned connection makes the node force-close an honest peer's channel

Rank 2. Open.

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

**Fix.** The tester suggested none. A connection whose handshake ended before the live one's began should not replace it. Both
ends must still keep the same connection when they dial at once.

**Test.** `a_late_reestablish_from_an_abandoned_connection_closes_no_channel`, in `crates/router`, is expected to fail. It shows
only the close on the old message. The transport's part has no test, as that needs real sockets; a fix there alone must replace
this one.

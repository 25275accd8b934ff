# record 3: with a floating address, a takeover fails accepted payments after 15 s, not 90

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed** as a payment failed with `peer-offline` 15 s after a takeover, for a peer that came back at 26 s.

**Cause.** The peer had closed its connection during the outage. The successor resumed it, was answered with a reset, and took that for the
peer's own hang-up.

**Fix.** The end of a resumed connection never shortens the wait that the takeover began. Peers that are still awaited when the node's own
uplink returns get the whole wait too.

**Test.** `a_takeovers_wait_holds_for_a_peer_whose_resumed_connection_was_already_dead`, seen to fail.
The script is right.

**Cost.** A resumed peer that really hangs up within 75 s of a takeover is awaited for longer than 15 s.

**Not taken.** Asking whether the peer had been heard: bytes that the predecessor left unread would count.

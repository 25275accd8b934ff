# relay-8: with a translated address, the last host ignores callers for 60 s

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** With no other host to knock, a quiet node answered a wallet after 61 s.

**Cause.** A SYN is no proof, and nothing may pass until there is one.

**Fix.** A connection that begins at the host that asks is answered through that host, so from whichever address was called. Once its peer turns out to have a channel, it proves the move.

**Test.** `the_last_host_takes_calls_at_once_and_only_a_channel_peer_proves_its_address`, and that of [relay-7](relay-7.md) on real sockets.

**Cost.** None.

**Second fix.** With no knock, the node's own payment still waited until some channel peer spoke, or for 60 s. If no knock can come, [keepalives](lost-address-goes-unnoticed.md)
now leave before the proof. From a wrong address they draw resets, which are ignored until 1.5 s after the last. From the right one they draw the proof.
`with_nobody_to_knock_a_keepalive_proves_that_a_translated_address_has_come` shows it.

**A false proof.** A channel peer that called the host's own address during a move proved that move, and the node would then send from the wrong address. This was found by reading.
Such a new caller now proves nothing while a knock can: `a_new_caller_proves_no_move_that_a_knock_can_prove`. Without knocks it must, since it may be the only peer.

**Left.** With no knock, no connection that survived and no caller, there is nobody to ask, and dials wait for 60 s. `with_no_connection_and_no_caller_the_last_host_dials_in_time` is expected to fail.

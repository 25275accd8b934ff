# relay-8: with a translated address, the last host ignores callers for 60 s

Rank 2. Fixed.

**Found** by an independent tester, a model, on 0.7.0.

**Showed.** With no other host to knock, a quiet node answered a wallet after 61 s.

**Cause.** A SYN is no proof, and nothing may pass until there is one.

**Fix.** A connection that begins at the host that asks is answered through that host, so from whichever address was called. Once its peer turns out to have a channel, it proves the move.

**Test.** `the_last_host_takes_calls_at_once_and_only_a_channel_peer_proves_its_address`, and that of [relay-7](relay-7.md) on real sockets.

**Cost.** None.

**Left.** With no knock, the node's own payment still waits until some channel peer speaks, or for 60 s. Sending sooner could reset every connection.

# Raising a splice with ldk-node stopped the channel for 160 s

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** LDK 0.2 answers `tx_init_rbf` with `error`. The order was tried on three connections.

**Cause.** Only a `warning` ended an order, and a channel that its peer has failed waits long for a new connection.

**Fix.** An `error` ends it too, with the peer's text. The connection is renewed within 2 s, and forwards wait for that.

**Test.** `an_order_that_the_peer_answers_with_an_error_ends_and_forwards_wait_for_a_new_connection`.

**Cost.** One connection.

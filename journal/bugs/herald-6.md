# A close that crossed a splice stopped the channel for up to two minutes

Rank 2. Fixed after 0.9.0.

**Found** by a tester, a model.

**Showed.** A peer's `shutdown` crossed our `stfu` on each connection. In the mirror case Core Lightning fell silent.

**Cause.** The order outlived the crossing, and a silent pause had a minute or more.

**Fix.** That `shutdown` ends the order. After our own, a pause in which nothing is asked gets a new connection in 5 s.

**Test.** `a_close_that_crosses_our_order_ends_that`, `a_peer_whose_stfu_crosses_our_close_soon_gets_a_new_connection`.

**Cost.** One connection.

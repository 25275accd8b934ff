# peers 7: a reconnection while an LND channel confirms leaves it dead for 38 s

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** The channel became active only when the node hung up on the peer.

**Cause.** LND reestablishes such a channel only after our `channel_ready`, which waited for its `channel_reestablish`.

**Fix.** The node sends `channel_ready` as soon as it has the peer's and the funding is deep enough, in either order.

**Test.** `channel_ready_is_answered_on_a_new_channel_that_is_not_reestablished`, in `crates/router`. It failed without
the fix.

**Cost.** None.

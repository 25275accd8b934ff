# A peer can have the node sign an update for another of its channels

Rank 2. Fixed.

**Found** by a tester, a model, by reading, and shown in the router's tests. No real node was given such an update.

**Showed.** A peer that gave the short id of another of our channels as its alias was sent a `channel_update` under that id, with our signature, a new
timestamp and the terms of the peer's own channel. It could pass that on, and so shrink or disable the other channel for every node that ignores `dont_forward`.

**Cause.** The update of an alias-only or zero-conf channel names the peer's alias, and the peer chooses that. 0.6.0 has the flaw on alias-only channels.

**Fix.** An alias that names another of our channels is not used in an update.

**Test.** `no_update_is_signed_under_a_peers_alias_that_is_another_channels_id`, seen to fail.

**Cost.** One look into the directory, only for those channels.

# tools 5: `picket connect` drops the address of a peer that is already connected

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** The channel stayed down after a handover, and `close-all` recovered none of its 3,000,000 sat from a peer that was online.

**Cause.** `Shard::dial` did nothing for a connected peer.

**Fix.** It notes the address, as `open` does.

**Test.** `the_address_given_for_a_connected_peer_is_kept_for_a_successor`, in `crates/router`, which failed without the fix. The script is right.

**Cost.** None.

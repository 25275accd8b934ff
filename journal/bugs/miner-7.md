# miner-7: a trusted channel had no reserve

Rank 3. Fixed.

**Found** by a tester, a model. It is also noted-15. `wallet send --all` emptied the wallet beside a peer's zero-conf channel that forwarded.

**Cause.** The reserve counted confirmed fundings and our own openings.

**Fix.** It counts trusted fundings too, until they are given up.

**Test.** `a_peers_channel_needs_the_reserve_as_soon_as_it_is_trusted` in `crates/chain`.

**Cost.** None.

# clerk-6: tools lost a spliced channel's earnings

Rank 2. Fixed.

**Found** by a tester, a model. After a splice, `bos forwards` had no row for the peer.

**Cause.** The ledger keeps the id of the time, which no list had any longer.

**Fix.** `ForwardingHistory` names a forward by its channel's newest id, and a filter by that id finds the earlier ones. `alias_scids` has them too.

**Test.** `forwards_from_before_a_splice_go_by_the_channels_new_id` in `crates/api`.

**Cost.** Each call reads the list of channels. Once a closed channel is forgotten, its earlier forwards have their old ids again.

# route 9: a forward that got no loan failed beside an empty sibling

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** With the pool used up, a small forward failed after 10 s. Naming an empty channel with the same peer settled it.

**Cause.** The search for a sibling had a partial copy of the tests for an offer, and took the pool and the wallet's cover for limits that all channels share alike.

**Fix.** Both now ask the same `Room` of the channel, `Exposure` and `Shares`. A forward also moves for the pool, the cover or a full line, and may wait at a sibling that is only at its
limit in flight.

**What stays.** A sibling's limit on dust and fee together is tested only at the offer, and the forward then moves on. Dust that comes in still yields half of its room by the named channel alone.

**Test.** `crates/router/tests/forwarding/room.rs`. Its first test names each channel in turn, with random room.

**Cost.** None.

# route 10: a waiting forward left over a channel that had been disabled

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** A forward waited for its peer, the operator disabled the channel, and the forward was offered at the peer's return.

**Cause.** The operator's bounds were checked only as a forward joined the line.

**Fix.** They are checked at each tick and at the offer. The fee is not, since a forward that has moved met another channel's.

**Test.** `a_waiting_forward_does_not_leave_over_a_channel_that_has_been_disabled`.

**Cost.** None.

# edge 24: an `open` or `wallet send` that is cut off has no outcome

Fixed.

**Found** by a model that read the code.

**Showed.** The command gave a transport error, or said to look before repeating. A look could show nothing, and the call could
then still arrive and spend.

**Cause.** Only a standby's copies had a stamp, and it was made when the standby got the call, however late.

**Fix.** The command fetches a stamp first, and no host starts its call after a takeover or 15 s of the log's time. An opening
that has started ends within 30 s. So the command says "cannot tell", and that `picket transactions` has the answer once one
instance has been active for a minute. It sends again only a call that a host has refused as too late.

**Test.** `a_withdrawal_that_cannot_tell_says_how_to_find_out` and
`a_withdrawal_that_arrives_after_its_callers_stamp_has_expired_spends_nothing`.

**Cost.** One more round trip.

**Left.** LND's clients send no stamp, and an active of 0.5.0 gives none.

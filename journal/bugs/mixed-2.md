# mixed 2: a repeat that a standby makes is refused, although the payment is made

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** An `lncli sendtoroute` through a standby was pending for over a minute at a handover, and ended with "the macaroon has expired". The first
fix of [api 16](api-16.md) also ended such a call over HTTP/1 at any takeover.

**Cause.** The successor judged the standby's repeat as a new call, and its refusal was passed back as final.

**Fix.** Once a copy may have acted, a refusal of the caller is answered `UNAVAILABLE`, with the advice to look. If the caller cannot be asked, the
repeat may follow the attempt that the first copy made, and begin none.

**Test.** `a_refusal_of_a_standbys_repeat_is_no_refusal_of_its_first_copy`, and
`a_standby_follows_an_attempt_through_a_takeover_for_a_silent_caller_and_begins_none`.

**Cost.** None.

**Left.** Such a call of `lncli`'s still ends at the takeover, and the payment must be looked up.
The successor could let an expired macaroon follow the attempt, but any caller can claim to be such a repeat, and would then read a preimage.
`a_standby_follows_an_attempt_through_a_takeover_after_the_timeout_of_its_macaroon` is expected to fail.

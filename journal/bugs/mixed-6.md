# mixed 6: an opening that no list shows is funded 10 s after its caller's error

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** The peer was slow, and the caller's cancellation was lost. A look after 8 s showed nothing, and the funding then went out with its push.

**Cause.** The first fix of [api 16](api-16.md) took an opening's consent as it began, and afterwards minded only a hang-up that arrived.

**Fix.** The opening is given up as soon as its consent would no longer be given. The active pings the caller each second, through the standby that
took the call, and each answer moves the deadline on.

**Test.** `an_opening_waits_for_a_slow_peer_only_while_its_caller_answers`.

**Cost.** Over HTTP/1, which has no ping, an opening fails if its peer has not signed within about 5 s.

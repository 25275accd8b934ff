# calls 3: one wrong clock revives an expired macaroon, or destroys a valid one

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** With the active's clock an hour slow, an expired macaroon withdrew coins. With it 100 days fast, a bake removed a key that had 90 days
left.

**Cause.** Expiries and caveats read the host's own clock.

**Fix.** They read the voted clock. A key is removed only by the time that has surely passed, and the active logs that removal within a second, so
that a host with no other vote cannot revive it. A key that the vote calls expired also gives way to a new one of its name.

**Test.** `macaroons_expire_by_the_voted_clock_and_a_clocks_step_destroys_none`.

**Cost.** One image of the settings in the log for each expiry.

**`picket macaroon bake --expires`** counted from the clock of the machine on which it ran. It now also sends the span, which the active adds to the voted time.
`a_new_macaroons_life_counts_from_the_voted_clock_and_not_from_the_commands` was seen to fail.

**A `time-before` caveat** is not in the log, so a host that had heard no other clock judged it alone. It now waits 2 s for one, and then answers that it cannot tell.
Such a host can commit nothing, so no call is lost but a status, which a token still gets. The test is `a_host_that_has_heard_no_other_clock_cannot_tell_whether_a_macaroon_has_expired`.

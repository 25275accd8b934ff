# api 2: a standby's repeat undoes a later confirmed change

Rank 1. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A disabled channel was enabled again, and a revoked token was valid again.

**Cause.** A standby sent a second copy of a change without knowing whether the first had acted.

**Fix.** A change is sent again only if it certainly did not start. Otherwise the standby waits until its copy would be refused,
and answers `UNAVAILABLE`. The stamp and the token are now checked after the wait for a turn, not before.

**Test.** `a_change_that_may_have_started_is_not_made_again` and `a_change_that_expires_while_it_waits_its_turn_is_refused` failed
with the fix taken out.

The tester's script no longer gets through its set-up, and the script is at fault. `fees --enable` now first asks for the hosts' versions, so with the
active's packets dropped it sends no change in time. With `--rate-ppm` in place of the two flags, the same script is wrong on 0.5.0, for the fee and for the
token, and was right twice of two at `45d5f60`.

**Cost.** A change that is under way through a standby when the active fails gets `UNAVAILABLE`, and its caller must look and
repeat. A standby of 0.5.0 still repeats.

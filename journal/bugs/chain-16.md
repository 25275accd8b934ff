# chain-16: after a reorganisation of over 100 blocks a closed channel is never swept, or is booked twice (also books-9)

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** 4,999,056 sat were never swept; a sweep was booked again as a deposit.

**Cause.** A closed channel was forgotten at 100 confirmations.

**Fix.** It is listed as closed at 100, as before, and watched until its last spend has 289.

**Test.** `a_closed_channel_is_swept_again_after_the_deepest_reorganisation` was seen to fail with the fix taken out.
All three of the testers' cases are now right.

**Cost.** A closed channel stays in the state, and counts towards the reserve, for 189 more blocks.

# The census had an LND that cannot move close its channels

Rank 3. Fixed.

**Showed.** Given an LND that called itself 0.22.0, the census began "8 can move and 5 must close first", priced those closes, and exited with 0. One line
among the obstacles named the release. It also wrote its file, with which `stamp` would then say to stop LND. A build of LND's main branch, which calls itself 0.21.99, was not named at all.

**Cause.** The release was one obstacle among those that the operator is meant to clear.

**Fix.** The census asks for the version first, and ends there with an error that says to close nothing. It writes no file, so nothing can be stamped.

**Test.** `TestAnotherReleaseOfLndGetsNoCensusAndIsToldToCloseNothing`, with scripted answers. No real LND 0.22 has been run.

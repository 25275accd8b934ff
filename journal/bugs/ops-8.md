# ops-8: `recover close-all` asks a peer only once

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** A channel whose funding confirmed during the run was never closed.

**Cause.** Each request went once on a connection, and LND ignores those for a channel that is not active.

**Fix.** A peer that has had 10 s, and has closed nothing, is dialled afresh at the next block. Closed channels are no
longer asked about.

**Test.** `a_peer_that_ignores_what_is_still_wanted_is_dialled_and_asked_again` was seen to fail with the fix taken out.
The tester's script is now right.

**Cost.** None.

**Failed attempt.** Repeating the requests on the same connection did nothing for LND.

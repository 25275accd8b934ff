# stale 3: a revoked token starts a stopped cluster

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A host that had just booted took `Start` with the old token in its file, and the cluster ran in doubt.

**Cause.** Until it has the log, a host goes by its files, and `Start` is answered where it arrives.

**Fix.** A host takes `Start` only once it has all of a stopped log, and checks the token after that.

**Test.** `a_host_that_has_yet_to_learn_of_revocations_starts_nothing`.

**Cost.** None: the command asked only such hosts.

**Its status** still went to the token in its files, or in an old image of a log that it had half loaded. A loading host now accepts no token until it has asked the other two, and goes by one that has the log.
If neither has, it goes by its files, less the tokens that it has ever seen refused, which it notes in `learned/`.
`a_revoked_token_stays_revoked_from_a_restart_until_the_log_is_loaded` was expected to fail. `a_host_that_cannot_load_the_log_shows_nothing_to_a_revoked_token_in_its_files` shows both ways on a cluster.

Keeping a copy of the valid tokens was rejected. It would refuse a new token file that the operator had copied to a host that was off.

**The limit.** A host that was off at the revocation, and reaches no log, has the same inputs as one whose token was never revoked. That one must give its status, since an operator needs it
most when there is no log. The health port gives the same status to any caller that reaches it. A start is not in the record of actions.

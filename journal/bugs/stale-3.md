# stale 3: a revoked token starts a stopped cluster

Rank 2. Fixed.

**Found.** By an independent tester, a model.

**Showed.** A host that had just booted took `Start` with the old token in its file, and the cluster ran in doubt.

**Cause.** Until it has the log, a host goes by its files, and `Start` is answered where it arrives.

**Fix.** A host takes `Start` only once it has all of a stopped log, and checks the token after that.

**Test.** `a_host_that_has_yet_to_learn_of_revocations_starts_nothing`.

**Cost.** None: the command asked only such hosts.

**Left.** The token in a host's files can read its status until it has the log, which an operator needs when there is none. A start is not in the
record of actions.
The health port gives the same status to any caller that reaches it, with no token.
`a_revoked_token_stays_revoked_from_a_restart_until_the_log_is_loaded` is expected to fail.
